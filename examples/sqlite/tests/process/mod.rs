use std::{
    io::{BufRead, BufReader, Write},
    process::{Child, Command, Stdio},
    sync::mpsc,
};

use switchyard_rigs::{Cluster, PATIENCE};

/// A replica in a process of its own, which is killed when this is dropped.
pub struct Process(Child, mpsc::Receiver<String>);

impl Process {
    pub fn start(cluster: &Cluster, log: &str, name: &str) -> Self {
        let mut command = Command::new(env!("CARGO_BIN_EXE_replicated-sqlite"));
        command.args([&cluster.endpoints("n1"), log, name, "snapshots"]).current_dir(&cluster.dir);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let (output, (sender, lines)) = (BufReader::new(child.stdout.take().unwrap()), mpsc::channel());
        std::thread::spawn(move || output.lines().map_while(Result::ok).try_for_each(|line| sender.send(line)));
        Self(child, lines)
    }

    pub fn begin(&self, line: &str) {
        writeln!(self.0.stdin.as_ref().unwrap(), "{line}").unwrap();
    }

    /// The rows of the oldest command that is unanswered, or its error.
    pub fn answer(&self) -> Result<Vec<String>, String> {
        let lines = std::iter::repeat_with(|| self.1.recv_timeout(PATIENCE).unwrap()).take_while(|line| line != "ok");
        lines.map(|line| if line.starts_with("error") { Err(line) } else { Ok(line) }).collect()
    }

    pub fn run(&self, line: &str) -> Result<Vec<String>, String> {
        self.begin(line);
        self.answer()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}
