//! `harbourline plot`: draws wait against load, from the reports of earlier runs.

use std::fmt::Display;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use serde_json::json;
use workload::report::{Series, draw_wait_against_load};

use crate::failure::Failure;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Arguments {
    /// The SVG file to write
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// Each a report.json. Those with the same label make one series
    #[arg(required = true, value_name = "LABEL=REPORT", value_parser = labelled)]
    reports: Vec<(String, PathBuf)>,
}

fn labelled(text: &str) -> Result<(String, PathBuf), &'static str> {
    let (label, path) = text.split_once('=').ok_or("write it as LABEL=DIR/report.json")?;
    Ok((label.into(), path.into()))
}

pub fn run(Arguments { out, reports }: Arguments, output: Output) -> Result<ExitCode, Failure> {
    let mut series = Vec::<Series>::new();
    for (label, path) in &reports {
        let place = series.iter().position(|it| it.label == *label).unwrap_or_else(|| {
            series.push(Series::new(label));
            series.len() - 1
        });
        let json = input::read_text(path).map_err(|error| failed("read", path, error))?;
        series[place]
            .add_report(json.as_bytes())
            .map_err(|error| failed("read a report in", path, error))?;
    }
    let written = draw_wait_against_load(&series).and_then(|svg| fs::write(&out, svg));
    written.map_err(|error| failed("write", &out, error))?;
    output.print(format!("Drew {}", out.display()), json!({ "plot": out.to_string_lossy() }))?;
    Ok(ExitCode::SUCCESS)
}

fn failed(verb: &str, path: &Path, error: impl Display) -> Failure {
    Failure::new("IO_FAILED", format!("Cannot {verb} {}: {error}. Check the path.", path.display()))
}
