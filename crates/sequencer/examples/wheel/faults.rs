//! What befalls the replicas during a run, and their processes.

use std::io::Write;
use std::process::{Child, Command, Stdio};
use std::str::FromStr;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};

use crate::sites::{self, Sites};

/// A replica that stutters is frozen for the first of these spans, and then runs for the second.
const STUTTER: (Duration, Duration) = (Duration::from_millis(50), Duration::from_millis(50));

#[derive(Clone, Copy)]
enum Kind {
    /// It hands any lead over, ends, and starts again.
    Stop,
    Freeze,
    Stutter,
    /// All replicas of its site fall silent, and then start again.
    Site,
}

#[derive(Clone)]
pub struct Fault {
    pub at: Duration,
    kind: Kind,
    /// How many places after the leader the replica is.
    turn: u8,
    span: Duration,
}

impl FromStr for Fault {
    type Err = Box<dyn std::error::Error + Send + Sync>;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let [at_s, kind, turn, span_ms] = Vec::from_iter(text.split(':'))[..] else {
            return Err("give four fields, as in 3:site:0:5000".into());
        };
        let kind = match kind {
            "stop" => Kind::Stop,
            "freeze" => Kind::Freeze,
            "stutter" => Kind::Stutter,
            "site" => Kind::Site,
            _ => return Err("the kinds are stop, freeze, stutter and site".into()),
        };
        let (at, span) = (Duration::from_secs(at_s.parse()?), span_ms.parse()?);
        Ok(Self { at, kind, turn: turn.parse()?, span: Duration::from_millis(span) })
    }
}

/// A replica, or the relays.
pub fn start(process: u8, sites: &Sites) -> Child {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(std::env::args().skip(1)).stdin(Stdio::piped());
    command.args([format!("--process={process}"), format!("--host={}", sites.host)]);
    command.spawn().unwrap()
}

impl Fault {
    /// Returns once it is over.
    pub fn strike(&self, replicas: &mut [Child], sites: &Sites) {
        let (count, end) = (replicas.len() as u8, Instant::now() + self.span);
        let first = (sites.leader() + self.turn % count) % count;
        let is_struck = |replica: &u8| match self.kind {
            Kind::Site => replica % sites::COUNT == first % sites::COUNT,
            _ => *replica == first,
        };
        let struck = Vec::from_iter((0..count).filter(is_struck));
        let signal = |signal, then: Duration| {
            let pids = struck.iter().map(|it| Pid::from_child(&replicas[usize::from(*it)]));
            pids.for_each(|pid| kill_process(pid, signal).unwrap());
            std::thread::sleep(then);
        };
        match self.kind {
            Kind::Stutter => {
                while Instant::now() < end {
                    signal(Signal::STOP, STUTTER.0);
                    signal(Signal::CONT, STUTTER.1);
                }
                return;
            }
            Kind::Freeze => {
                signal(Signal::STOP, self.span);
                return signal(Signal::CONT, Duration::ZERO);
            }
            Kind::Site => signal(Signal::STOP, self.span),
            Kind::Stop => {
                writeln!(replicas[usize::from(first)].stdin.as_ref().unwrap()).unwrap();
                std::thread::sleep(self.span);
            }
        }
        for replica in struck {
            let process = &mut replicas[usize::from(replica)];
            process.kill().and_then(|()| process.wait()).unwrap();
            *process = start(replica, sites);
        }
    }
}
