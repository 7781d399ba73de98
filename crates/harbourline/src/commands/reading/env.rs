//! `harbourline env`: what `curl`, or any other HTTP client, needs to reach a party's node.

use std::process::ExitCode;

use ledger::{Code, Problem};
use serde_json::json;

use crate::calls::Caller;
use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Args)]
#[command(after_help = r#"Example:
  eval "$(harbourline env --as bank-a)"
  curl --cacert "$HARBOURLINE_CA" --oauth2-bearer "$HARBOURLINE_TOKEN" "$HARBOURLINE_URL/v1/balances?party=bank-a""#)]
pub struct Arguments {
    #[command(flatten)]
    caller: Caller,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let profile = arguments.caller.load_profile()?;
    let missing = |what| Problem::new(Code::InvalidProfile, format!("The profile has no {what}"));
    let url = format!("https://{}", profile.endpoints.first().ok_or_else(|| missing("endpoint"))?);
    let authority = profile.authority.canonicalize().map_err(|_| missing("readable authority"))?;
    let authority = authority.display().to_string();
    let exports =
        [("URL", &url), ("CA", &authority), ("TOKEN", &profile.token)].map(|(name, value)| {
            format!("export HARBOURLINE_{name}='{}'", value.replace('\'', r"'\''"))
        });
    output.print(
        exports.join("\n"),
        json!({ "url": url, "ca": authority, "token": profile.token }),
    )?;
    Ok(ExitCode::SUCCESS)
}
