# The run at 2 TB

- **Question.** Does `make large-log` meet its criteria at 2 TB? It has run at 10 GB. The full size needs 32 undisturbed cores for over an hour, which the shared machine cannot give, so it takes one separate machine.
