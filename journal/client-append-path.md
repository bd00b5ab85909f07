# The client's append path

## The idle writer's question
