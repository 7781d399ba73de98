//! The real `curl`, as a caller with nothing but HTTP.

use std::process::Stdio;

use serde_json::Value;
use tokio::io::{AsyncBufReadExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};

use crate::helpers::*;
use crate::support::{harbourline, success};

#[derive(Clone)]
pub struct Curl {
    url: String,
    route: String,
    authority: String,
    token: String,
}

#[derive(Debug)]
pub struct Answer {
    pub status: u16,
    pub body: Value,
}

impl Answer {
    #[track_caller]
    pub fn ok(self) -> Value {
        assert_eq!(self.status, 200, "{}", self.body);
        self.body
    }

    pub fn error(&self) -> (u16, &str) {
        (self.status, self.body["error"]["code"].as_str().unwrap_or_default())
    }
}

impl Curl {
    pub fn of(test: &TestCluster, party: &str) -> Self {
        let found = success(harbourline().args(["env", "--as", party, "--dir"]).arg(test.dir()));
        let field = |name: &str| found[name].as_str().unwrap().to_owned();
        Self {
            url: field("api"),
            route: field("route"),
            authority: field("ca"),
            token: field("token"),
        }
    }

    pub fn with_token(&self, token: impl Into<String>) -> Self {
        Self { token: token.into(), ..self.clone() }
    }

    pub async fn get(&self, path: &str) -> Answer {
        self.call(path, &[]).await
    }

    pub async fn post(&self, path: &str, body: &Value) -> Answer {
        self.call(path, &["--data", &body.to_string()]).await
    }

    pub async fn call(&self, path: &str, options: &[&str]) -> Answer {
        let mut command = self.command(path, options);
        let output = in_time(command.args(["--write-out", "\n%{http_code}"]).output()).await;
        let printed = String::from_utf8(output.unwrap().stdout).unwrap();
        let (body, status) = printed.rsplit_once('\n').unwrap();
        let body = serde_json::from_str(body).unwrap_or_else(|_| body.into());
        Answer { status: status.parse().unwrap(), body }
    }

    pub fn follow(&self, path: &str, options: &[&str]) -> Follower {
        let mut command = self.command(path, options);
        let mut process = command.arg("--no-buffer").stdout(Stdio::piped()).spawn().unwrap();
        Follower {
            lines: BufReader::new(process.stdout.take().unwrap()).lines(),
            _process: process,
        }
    }

    fn command(&self, path: &str, options: &[&str]) -> Command {
        let mut command = Command::new("curl");
        command.args(["--disable", "--silent", "--noproxy", "*", "--cacert", &self.authority]);
        command.args(["--connect-to", &self.route]);
        if !self.token.is_empty() {
            command.args(["--oauth2-bearer", &self.token]);
        }
        command.args(options).arg(format!("{}{path}", self.url)).kill_on_drop(true);
        command
    }
}

pub struct Follower {
    lines: Lines<BufReader<ChildStdout>>,
    _process: Child,
}

impl Follower {
    /// `None` once the stream has ended.
    pub async fn line(&mut self) -> Option<Value> {
        let line = in_time(self.lines.next_line()).await.unwrap()?;
        Some(serde_json::from_str(&line).unwrap())
    }

    pub async fn line_with_updates(&mut self) -> Value {
        in_time(async {
            loop {
                let line = self.line().await.expect("the stream goes on");
                if !line["updates"].as_array().expect("a batch").is_empty() {
                    return line;
                }
            }
        })
        .await
    }

    pub async fn last_line(mut self) -> Value {
        in_time(async {
            let mut last = Value::Null;
            while let Some(line) = self.line().await {
                last = line;
            }
            last
        })
        .await
    }
}
