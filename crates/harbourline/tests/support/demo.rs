//! `harbourline demo`, as a user runs it.

use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, ChildStdout, Stdio};

use cluster::Cluster;
use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;

use super::harbourline;

pub struct Demo {
    pub process: Child,
    stdout: BufReader<ChildStdout>,
}

impl Demo {
    /// In a process group of its own, as a shell would start it.
    pub fn start(folder: &Path, arguments: &[&str]) -> Self {
        let mut command = harbourline();
        command.arg("demo").args(arguments).current_dir(folder).process_group(0);
        let mut process = command.stdout(Stdio::piped()).spawn().expect("the binary runs");
        let stdout = BufReader::new(process.stdout.take().expect("a pipe"));
        Self { process, stdout }
    }

    pub fn line(&mut self) -> String {
        let mut line = String::new();
        assert!(self.stdout.read_line(&mut line).expect("text") > 0, "the demo has ended");
        line
    }

    pub fn ctrl_c(mut self) {
        killpg(pid(self.process.id()), Signal::SIGINT).expect("the demo is running");
        assert_eq!(self.process.wait().expect("it is our child").code(), Some(0));
    }
}

impl Drop for Demo {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

pub fn pid(number: u32) -> Pid {
    Pid::from_raw(number.try_into().expect("a pid"))
}

pub async fn pids(folder: &Path) -> Vec<Pid> {
    let cluster = Cluster::load(&folder.join("harbourline-data")).expect("the demo's cluster");
    let statuses = cluster::status(&cluster).await.expect("readable pid files");
    statuses.iter().filter_map(|status| status.pid.map(pid)).collect()
}
