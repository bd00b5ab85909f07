//! Lets the conformance suite drive the client. test/conformance/README.md has the protocol.

use std::{
    collections::{HashMap, VecDeque},
    time::Duration,
};

use switchyard_client::{Batch, Client, Entry, Log, Read, Reader, Receipt, Result, Step, Writer, WriterOptions};

struct Arguments<'a>(HashMap<&'a str, &'a str>);

impl Arguments<'_> {
    fn number(&self, name: &str) -> Option<u64> {
        self.0.get(name).map(|value| value.parse().expect("a number"))
    }

    /// Applies an option if its argument is given.
    fn with<T>(&self, name: &str, value: T, option: fn(T, u64) -> T) -> T {
        self.number(name).into_iter().fold(value, option)
    }

    fn tags(&self) -> Option<Vec<u64>> {
        self.0.get("tags").map(|tags| tags.split(',').map(|tag| tag.parse().expect("a number")).collect())
    }

    fn batch(&self) -> Batch {
        let batch = Batch::new(self.0["entries"].split_terminator(',').map(String::from));
        let batch = self.with("expect_tail", batch, Batch::expect_tail).tags(self.tags().unwrap_or_default());
        match (self.number("fence"), self.number("generation")) {
            (None, None) => batch,
            (fence, generation) => batch.fence(fence.unwrap_or(0), generation.unwrap_or(0)),
        }
    }

    fn read(&self) -> Read {
        let read = self.number("from").map(Read::at).or(self.number("last").map(Read::last)).unwrap_or(Read::all());
        let read = self.with("to", read, Read::to);
        let read = self.with("limit", read, Read::limit);
        let read = self.with("after_segment", read, Read::after_segment);
        let read = self.tags().into_iter().fold(read, Read::tags);
        self.with("follow", read, |read, _| read.follow())
    }
}

struct Driver {
    log: Log,
    writer: Writer,
    former: Option<Writer>,
    sends: VecDeque<Result<Receipt>>,
    reader: Reader,
}

impl Driver {
    fn connect(Arguments(args): &Arguments) -> Self {
        let mut builder = Client::builder(args["endpoints"]).timeout(None);
        if let Some(ca) = args.get("ca") {
            builder = builder.ca_file(ca).access_token_file(args["access_token_file"]);
        }
        let log = builder.build().expect("valid settings").log(args["log"]);
        Self { writer: log.writer(), former: None, sends: VecDeque::new(), reader: log.read(Read::all()), log }
    }

    async fn obey(&mut self, verb: &str, args: &Arguments<'_>) -> Result<String> {
        let writer = self.former.as_ref().filter(|_| args.0.contains_key("former")).unwrap_or(&self.writer);
        match verb {
            "connect" => {}
            "writer" => {
                let sequence = args.number("sequence").unwrap_or(0);
                let named = args.0.get("name").map(|&name| WriterOptions::default().named(name, sequence));
                let options = args.with("independent", named.unwrap_or_default(), |options, _| options.independent());
                let options = args.with("epoch", options, WriterOptions::epoch);
                (self.writer, self.former) = (self.log.writer_with(options), None);
            }
            "send" => self.sends.push_back(writer.send(args.batch()).await),
            "abandon" => drop(tokio::time::timeout(Duration::from_millis(10), writer.append(args.batch())).await),
            "flush" => writer.flush().await?,
            "resume" => {
                let resumed = writer.resume();
                self.former = Some(std::mem::replace(&mut self.writer, resumed));
            }
            "read" => self.reader = self.log.read(args.read()),
            _ => return self.ask(verb, args).await,
        }
        Ok("ok".into())
    }

    async fn next(&mut self, impatient: bool) -> Option<Result<Entry>> {
        let patience = if impatient { Duration::ZERO } else { Duration::MAX };
        loop {
            if let Ok(next) = tokio::time::timeout(patience, self.reader.next()).await {
                return next;
            }
        }
    }

    /// Carries out a command whose answer has values.
    async fn ask(&mut self, verb: &str, args: &Arguments<'_>) -> Result<String> {
        Ok(match verb {
            "append" => format!("ok {}", self.log.append(args.batch()).await?),
            "answer" => format!("ok {}", self.sends.pop_front().expect("a send")?.await?),
            "trim" => format!("ok {}", self.log.trim(args.number("before").expect("a position")).await?),
            "lead" => {
                let term = self.log.lead(args.0["entries"].to_owned()).await?;
                format!("ok {} {} {}", term.fence, term.generation, term.start)
            }
            "bounds" => {
                let bounds = self.log.bounds().await?;
                format!("ok {} {} {}", bounds.tail, bounds.fence, bounds.generation)
            }
            "next" => self.next(args.0.contains_key("impatient")).await.transpose()?.map_or("end".into(), |e| {
                let (data, start, end) = (String::from_utf8_lossy(&e.data), e.batch.start, e.batch.end);
                format!(
                    "ok {} {data} {} {} {start} {end} {} {}",
                    e.position, e.fence, e.generation, e.segment_id, e.tag
                )
            }),
            "progress" => loop {
                match self.reader.step().await.transpose()? {
                    Some(Step::Progress(p)) if Some(p.next) < args.number("to") => {}
                    Some(Step::Progress(p)) => break format!("ok {} {}", p.next, p.segment_id),
                    Some(Step::Entry(_)) => break "ok entry".into(),
                    None => break "end".into(),
                }
            },
            _ => panic!("there is no command {verb}"),
        })
    }
}

// The client's tasks run on the runtime's other threads while this one waits for a command.
#[tokio::main(worker_threads = 2)]
async fn main() {
    let mut driver = None;
    for line in std::io::stdin().lines().map_while(Result::ok) {
        let (verb, rest) = line.split_once(' ').unwrap_or((&line, ""));
        let args = Arguments(rest.split(' ').filter_map(|word| word.split_once('=')).collect());
        match driver.get_or_insert_with(|| Driver::connect(&args)).obey(verb, &args).await {
            Ok(answer) => println!("{answer}"),
            Err(error) => {
                let error = error.details();
                println!("error {} {} {}", error.code().as_str_name(), error.value, error.message.replace('\n', " "));
            }
        }
    }
}
