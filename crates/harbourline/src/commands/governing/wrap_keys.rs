//! `harbourline wrap-keys` and `unwrap-keys`: secrets under the key of a PKCS#11 token.

use std::path::PathBuf;
use std::process::ExitCode;

use serde_json::json;
use shell::hardware::Pkcs11Token;

use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Hardware {
    /// The shared library of a PKCS#11 module
    #[arg(long, value_name = "FILE", requires = "token")]
    module: Option<PathBuf>,
    /// The label of a token in that module
    #[arg(long, value_name = "LABEL", requires = "module")]
    token: Option<String>,
    /// The token's AES key that wraps the secrets. It is made if there is none
    #[arg(long, value_name = "LABEL", default_value = "harbourline", requires = "module")]
    key_label: String,
    /// Where to read the PIN, now and at each later use [default: HARBOURLINE_PIN]
    #[arg(long, value_name = "FILE", requires = "module")]
    pin_file: Option<PathBuf>,
}

impl Hardware {
    /// A node runs in another folder, so it must not be given relative paths.
    pub fn token(self) -> Option<Pkcs11Token> {
        let absolute = |path: PathBuf| std::path::absolute(&path).unwrap_or(path);
        let (module, token) = (absolute(self.module?), self.token?);
        Some(Pkcs11Token {
            module,
            token,
            key_label: self.key_label,
            pin_file: self.pin_file.map(absolute),
        })
    }
}

#[derive(clap::Args)]
#[command(after_help = "\
It replaces each plain secret with one that only the token can open. Keep a copy in the safe first:
without the token's key, the node's backups cannot be read. Read docs/operate/hardware.md.

Example:
  harbourline wrap-keys bundle/nodes/bank-a/keys --module /usr/lib/softhsm/libsofthsm2.so --token bank-a --pin-file /run/pin")]
pub struct Wrap {
    /// A node's keys/, or a governor's governance/
    #[arg(required = true, value_name = "DIR")]
    folders: Vec<PathBuf>,
    #[command(flatten)]
    hardware: Hardware,
}

#[derive(clap::Args)]
pub struct Unwrap {
    /// A node's keys/, or a governor's governance/
    #[arg(value_name = "DIR")]
    folder: PathBuf,
    /// Write plain copies to this new folder, and leave the wrapped ones [default: replace them]
    #[arg(long, value_name = "DIR")]
    to: Option<PathBuf>,
}

pub fn wrap(Wrap { folders, hardware }: Wrap, output: Output) -> Result<ExitCode, Failure> {
    let (token, mut paths) = (hardware.token(), Vec::new());
    for folder in folders {
        paths.extend(cluster::wrap_keys(&folder, token.as_ref())?);
    }
    report("Wrapped", &paths, output)
}

pub fn unwrap(Unwrap { folder, to }: Unwrap, output: Output) -> Result<ExitCode, Failure> {
    report("Wrote the plain secret", &cluster::unwrap_keys(&folder, to.as_deref())?, output)
}

fn report(verb: &str, paths: &[PathBuf], output: Output) -> Result<ExitCode, Failure> {
    let lines = Vec::from_iter(paths.iter().map(|path| format!("{verb} {}.", path.display())));
    let text = if lines.is_empty() {
        "Every secret was wrapped already.".to_owned()
    } else {
        lines.join("\n")
    };
    output.print(text, json!({ "files": paths }))?;
    Ok(ExitCode::SUCCESS)
}
