//! A real PostgreSQL server of a test's own, which at first takes only TLS.

use std::fs;
use std::os::unix::fs::{PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tempfile::TempDir;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;

use crate::support::eventually;

/// PostgreSQL refuses to run as root.
const NOBODY: u32 = 65534;

pub struct Postgres {
    dir: TempDir,
    /// A loopback address of its own, so that tests need not agree on ports.
    host: String,
    server: Option<Child>,
}

pub struct Relay {
    pub address: String,
    /// The connections that are open then stay open, and pass nothing on any more.
    pub freeze: Arc<Notify>,
}

impl Postgres {
    /// Makes a folder with a certificate, and starts nothing.
    fn prepare() -> Self {
        let [a, b, c] = [(); 3].map(|()| rand::random_range(2..250));
        let (dir, host) = (tempfile::tempdir().unwrap(), format!("127.{a}.{b}.{c}"));
        let this = Self { dir, host, server: None };
        let certified = rcgen::generate_simple_self_signed([this.host.clone()]).unwrap();
        let key = this.dir.path().join("key.pem");
        fs::write(this.authority(), certified.cert.pem()).unwrap();
        fs::write(&key, certified.signing_key.serialize_pem()).unwrap();
        fs::set_permissions(&key, fs::Permissions::from_mode(0o600)).unwrap();
        if is_root() {
            [this.dir.path(), &key].iter().for_each(|it| chown(it, Some(NOBODY), None).unwrap());
        }
        this
    }

    pub async fn start() -> Self {
        let mut this = Self::prepare();
        let init = "-D data -U feed -E UTF8 --locale C --no-sync".split(' ');
        let made = this.program("initdb").args(init).output().expect("scripts/setup --database");
        assert!(made.status.success(), "{}", String::from_utf8_lossy(&made.stderr));
        let rules = "hostssl all,replication all all trust";
        this.restart_with(&[
            ("data/pg_hba.conf", rules),
            ("data/postgresql.auto.conf", "ssl = on\n"),
        ])
        .await;
        this
    }

    /// Each of `files` is a path in the server's folder, and what it is to hold.
    pub async fn restart_with(&mut self, files: &[(&str, &str)]) {
        self.crash();
        files.iter().for_each(|(path, text)| fs::write(self.dir.path().join(path), text).unwrap());
        self.resume().await;
    }

    pub async fn standby(&self) -> Self {
        let mut standby = Self::prepare();
        let mut copy = standby.program("pg_basebackup");
        copy.args("-D data -R -c fast --no-sync -d".split(' ')).arg(self.address());
        assert!(copy.status().unwrap().success());
        standby.resume().await;
        standby
    }

    /// Starts a pgbouncer in front of this server, which resets a session after every transaction.
    pub async fn pooler(&self) -> Self {
        let mut pooler = Self::prepare();
        let settings = format!(
            "[databases]\npostgres = {}\n[pgbouncer]\nlisten_addr = {}\nlisten_port = 15432\n\
             unix_socket_dir =\nauth_type = any\nserver_tls_sslmode = require\n\
             pool_mode = transaction\nserver_reset_query_always = 1\n",
            self.address(),
            pooler.host
        );
        fs::write(pooler.dir.path().join("pool.ini"), settings).unwrap();
        let server = pooler.program("pgbouncer").arg("pool.ini").stderr(Stdio::null()).spawn();
        pooler.server = Some(server.expect("scripts/setup --database"));
        eventually("pgbouncer answers", async || pooler.try_query("SELECT 1")).await;
        pooler
    }

    pub fn host(&self) -> &str {
        &self.host
    }

    pub fn address(&self) -> String {
        format!("host={} port=15432 user=feed dbname=postgres", self.host)
    }

    pub async fn relay(&self) -> Relay {
        self.relay_at(&self.host).await
    }

    pub async fn relay_at(&self, host: &str) -> Relay {
        let listener = TcpListener::bind((host, 0)).await.unwrap();
        let port = format!("port={}", listener.local_addr().unwrap().port());
        let relay =
            Relay { address: self.address().replace("port=15432", &port), freeze: Arc::default() };
        let (host, freeze) = (self.host.clone(), relay.freeze.clone());
        tokio::spawn(async move {
            while let Ok((mut near, _)) = listener.accept().await {
                let mut far = TcpStream::connect((&*host, 15432)).await.unwrap();
                let freeze = freeze.clone();
                tokio::spawn(async move {
                    tokio::select! {
                        _ = copy_bidirectional(&mut near, &mut far) => {}
                        () = freeze.notified() => std::future::pending().await,
                    }
                });
            }
        });
        relay
    }

    pub fn authority(&self) -> PathBuf {
        self.dir.path().join("certificate.pem")
    }

    /// Ends the server without a checkpoint, so that its next start is a recovery.
    pub fn crash(&mut self) {
        if let Some(mut server) = self.server.take() {
            kill(Pid::from_raw(server.id().cast_signed()), Signal::SIGQUIT).unwrap();
            server.wait().unwrap();
        }
    }

    pub async fn resume(&mut self) {
        // The machine never crashes, and without `-F` each recovery syncs every file of the database.
        let options = "-D data -F -p 15432 --unix_socket_directories= \
                       --ssl_cert_file=../certificate.pem --ssl_key_file=../key.pem";
        let mut server = self.program("postgres");
        server.args(options.split(' ')).args(["-h", &self.host]).stderr(Stdio::null());
        self.server = Some(server.spawn().unwrap());
        eventually("PostgreSQL answers", async || self.try_query("SELECT 1")).await;
    }

    /// A line for each row, with `|` between its columns.
    pub fn query(&self, sql: &str) -> String {
        self.try_query(sql).unwrap_or_else(|| panic!("this failed: {sql}"))
    }

    pub fn try_query(&self, sql: &str) -> Option<String> {
        let mut psql = self.program("psql");
        psql.env("PGCLIENTENCODING", "UTF8").args(["-qXAt", "-d", &self.address()]);
        let output =
            psql.args(["-c", "SET search_path = harbourline", "-c", sql]).output().unwrap();
        output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
    }

    /// Debian keeps the server's programs off the PATH.
    fn program(&self, name: &str) -> Command {
        let versions = fs::read_dir("/usr/lib/postgresql").into_iter().flatten().flatten();
        let folders = versions.map(|version| version.path().join("bin"));
        let folder = folders.filter(|it| it.join("initdb").exists()).max();
        let mut folders = folder.into_iter().chain(["/usr/sbin".into()]);
        let folder = folders.find(|it| it.join(name).exists()).unwrap_or_default();
        let mut command = Command::new(Path::new(&folder).join(name));
        command.current_dir(self.dir.path()).env("HOME", self.dir.path());
        if is_root() {
            command.uid(NOBODY).gid(NOBODY);
        }
        command
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        self.crash();
    }
}

fn is_root() -> bool {
    rustix::process::geteuid().is_root()
}
