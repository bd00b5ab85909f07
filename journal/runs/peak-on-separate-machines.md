# The rebuilt data path on separate machines

- **Question.** On one machine the nodes and 60,000 TLS clients compete for the same cores, links cost nothing, and a killed process keeps its page cache. With cores to spare and links that cost something,
  is the p99 of 60,000 TLS clients within twice that of twelve writers, and the readers' lag within twice a bare relay's? And does the one-fsync commit rule lose anything when power really goes?
- **A second question**, which the first set of machines left. After a loss of power, whole load processes stalled for 10 s at a time. Is that only because each ran 5,000 clients' handshakes on one thread?
- **A third.** The second set had a p99 of 191 ms where the first had 52, and also a later build. Was it the machines, or has the sparing of a busy loop made real links slower?
