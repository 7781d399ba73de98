//! The file that `govern set-calendar` reads. It is the JSON with which the call `calendar` answers,
//! and may have local times in place of offsets.

use std::error::Error;
use std::path::Path;
use std::time::UNIX_EPOCH;

use api::v1;
use jiff::tz::TimeZone;
use ledger::{Calendar, Code, Offset, Problem, Timeline};
use serde_json::Value;

use crate::calls::zones;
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
    let mut json = input::json::parse(text)?;
    // An earlier release printed this.
    json.as_object_mut().map(|it| it.remove("former_openings"));
    let zone = json.as_object_mut().and_then(|it| it.remove("zone"));
    let zone =
        zone.as_ref().map(|it| it.as_str().ok_or("the `zone` is a name, such as Europe/Berlin"));
    let zone = zone.transpose()?.map(TimeZone::get).transpose()?;
    let days =
        json.get_mut("days").and_then(Value::as_array_mut).ok_or("it has no list of `days`")?;
    for day in days.iter_mut().filter_map(Value::as_object_mut) {
        let date = day.get("date").and_then(Value::as_str).unwrap_or_default().to_owned();
        for (name, value) in day {
            let Some(time) = value.as_str().filter(|it| it.contains(':')) else { continue };
            let is_of_the_date = time.split(':').next().is_some_and(|hour| hour.len() <= 2);
            let time = if is_of_the_date { format!("{date}T{time}") } else { time.to_owned() };
            let at = zones::moment(&time, zone.as_ref());
            *value = at.map_err(|why| format!("`{name}` of {date}: {why}"))?.0.into();
        }
    }
    Ok(json_api::from_value(json)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hours_are_in_the_files_zone_and_on_their_date_unless_they_name_another() {
        let day =
            r#""date": "2027-03-29", "opens_at": "2027-03-27T19:30", "cash_cut_off": "17:00""#;
        let file = |zone: &str| format!(r#"{{{zone} "days": [{{{day}, "closes_at": "18:00Z"}}]}}"#);
        let day = parse(&file(r#""zone": "Europe/Berlin","#)).unwrap().days.remove(0);
        let in_utc = ["27T18:30", "29T15:00", "29T18:00"]
            .map(|it| zones::moment(&format!("2027-03-{it}Z"), None).unwrap().0);
        assert_eq!([day.opens_at, day.cash_cut_off, day.closes_at], in_utc);
        for zone in ["", r#""zone": "Europe/Nowhere","#, r#""zone": 1,"#] {
            assert!(parse(&file(zone)).is_err(), "{zone}");
        }
    }
}
