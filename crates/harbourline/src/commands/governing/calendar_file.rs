//! The file that `govern set-calendar` reads. It is the JSON with which the call `calendar` answers.

use std::error::Error;
use std::path::Path;
use std::time::UNIX_EPOCH;

use api::v1;
use ledger::{Calendar, Code, Offset, Problem, Timeline};

use crate::failure::Failure;

pub fn read(path: &Path) -> Result<Calendar, Failure> {
    let file = path.display();
    let text = input::read_text(path).map_err(|error| {
        Failure::new("IO_FAILED", format!("Cannot read {file}: {error}. Check the path."))
    })?;
    let listed = parse(&text).map_err(|why| {
        Problem::new(Code::InvalidRequest, format!("{file} is no calendar: {why}"))
    })?;
    let calendar = Calendar::try_from(v1::Calendar { earlier_days: Vec::new(), ..listed })?;
    // Days in the wrong unit would all lie in 1970, and so would close the ledger for good.
    let now = Offset::ZERO.plus(UNIX_EPOCH.elapsed().unwrap_or_default());
    let timeline = Timeline { founded_at: now, now };
    for day in calendar.days() {
        timeline.date(&format!("The opening of {}", day.date), day.opens_at)?;
        timeline.date(&format!("The close of {}", day.date), day.closes_at)?;
    }
    Ok(calendar)
}

/// An object without `days` must not pass for the empty calendar, which opens the ledger at all hours.
fn parse(text: &str) -> Result<v1::Calendar, Box<dyn Error>> {
    let json = input::json::parse(text)?;
    json.get("days").filter(|it| it.is_array()).ok_or("it has no list of `days`")?;
    Ok(json_api::from_value(json)?)
}
