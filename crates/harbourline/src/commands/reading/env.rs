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
  curl --cacert "$HARBOURLINE_CA" --connect-to "$HARBOURLINE_ROUTE" --noproxy '*' \
    --oauth2-bearer "$HARBOURLINE_TOKEN" "$HARBOURLINE_API/v1/balances?party=bank-a"

HARBOURLINE_API names the member, so no other member's certificate passes for it. HARBOURLINE_URL
names only the host, and is for a browser."#)]
pub struct Arguments {
    #[command(flatten)]
    caller: Caller,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let profile = arguments.caller.load_profile()?;
    let missing = |what| Problem::new(Code::InvalidProfile, format!("The profile has no {what}"));
    let endpoint = profile.endpoints.first().ok_or_else(|| missing("endpoint"))?;
    let (url, route) = (format!("https://{endpoint}"), format!("::{endpoint}"));
    let api = format!("https://{}", profile.server_name()?);
    let authority = profile.authority.canonicalize().map_err(|_| missing("readable authority"))?;
    let authority = authority.display().to_string();
    let exports = [
        ("URL", &url),
        ("API", &api),
        ("ROUTE", &route),
        ("CA", &authority),
        ("TOKEN", &profile.token),
    ]
    .map(|(name, value)| format!("export HARBOURLINE_{name}='{}'", value.replace('\'', r"'\''")));
    output.print(
        exports.join("\n"),
        json!({ "url": url, "api": api, "route": route, "ca": authority, "token": profile.token }),
    )?;
    Ok(ExitCode::SUCCESS)
}
