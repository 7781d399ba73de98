//! Wait against load, from the reports of any number of runs.
//!
//! The load swings within a run, so each of its seconds is a point. A report without `by_second`
//! is one point, at its mean rate.

use std::collections::BTreeMap;
use std::io;

use plotters::prelude::*;
use serde::Deserialize;

use super::super::Second;
use super::draw::{Area, Drawn, FAINT_TEXT, GRID, Ink, Scale, TEXT, text, text_width};

const SIZE: (u32, u32) = (1_200, 580);
const MARGIN: i32 = 84;
const PANELS_TOP: i32 = 112;
const INKS: [Ink; 5] = [Ink::Blue, Ink::Red, Ink::Green, Ink::Purple, Ink::Grey];
/// The line has a corner in each of this many bands of load.
const BANDS: f64 = 24.0;

/// The runs under one label.
pub struct Series {
    pub label: String,
    points: Vec<Point>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Point {
    per_s: f64,
    /// The p50 and the p99.
    waits_ms: [f64; 2],
    is_whole_run: bool,
}

/// All that is needed of a report. Every version has written all of it but `by_second`.
#[derive(Deserialize)]
struct Reported {
    seconds: f64,
    trades: Trades,
    wait_ms: Waits,
    #[serde(default)]
    by_second: Vec<Second>,
}

#[derive(Deserialize)]
struct Trades {
    offered: u64,
}

#[derive(Deserialize)]
struct Waits {
    p50: Option<f64>,
    p99: Option<f64>,
}

impl Series {
    pub fn new(label: &str) -> Self {
        Self { label: label.into(), points: Vec::new() }
    }

    pub fn add_report(&mut self, json: &[u8]) -> serde_json::Result<()> {
        let Reported { seconds, trades, wait_ms, by_second } = serde_json::from_slice(json)?;
        let is_whole_run = by_second.is_empty();
        let mut add = |per_s, waits_ms: [Option<f64>; 2]| {
            let waits_ms = waits_ms.map(|it| it.unwrap_or(f64::INFINITY));
            self.points.push(Point { per_s, waits_ms, is_whole_run });
        };
        if is_whole_run {
            add(trades.offered as f64 / seconds.max(1.0), [wait_ms.p50, wait_ms.p99]);
        }
        for second in by_second.iter().filter(|second| second.fundable > 0) {
            add(second.offered as f64, [second.p50_ms, second.p99_ms]);
        }
        Ok(())
    }

    /// The mean load and the median wait of each band. Of two in the middle it takes the worse.
    fn line(&self, panel: usize, band_per_s: f64) -> Vec<(f64, f64)> {
        let mut bands = BTreeMap::<u64, Vec<&Point>>::new();
        for point in &self.points {
            bands.entry((point.per_s / band_per_s) as u64).or_default().push(point);
        }
        let corner = |mut points: Vec<&Point>| {
            points.sort_by(|a, b| a.waits_ms[panel].total_cmp(&b.waits_ms[panel]));
            let per_s = points.iter().map(|point| point.per_s).sum::<f64>() / points.len() as f64;
            (per_s, points[points.len() / 2].waits_ms[panel])
        };
        bands.into_values().map(corner).collect()
    }
}

/// As SVG.
pub fn draw_wait_against_load(series: &[Series]) -> io::Result<String> {
    let mut svg = String::new();
    draw(series, &mut svg).map_err(io::Error::other)?;
    Ok(svg)
}

fn draw(series: &[Series], svg: &mut String) -> Drawn {
    let area = SVGBackend::with_string(svg, SIZE).into_drawing_area();
    area.fill(&WHITE)?;
    area.draw_text("Wait against load", &text(27, &TEXT, FontStyle::Bold), (MARGIN, 30))?;
    let note = "Fundable trades. A dot is one second of a run, and a ring is a whole run at its mean \
                load. Lines join the medians at each load.";
    area.draw_text(note, &text(17, &FAINT_TEXT, FontStyle::Normal), (MARGIN, 57))?;
    let mut left = MARGIN;
    for (series, ink) in series.iter().zip(INKS.iter().cycle()) {
        area.draw(&PathElement::new([(left, 88), (left + 20, 88)], ink.style()))?;
        area.draw_text(&series.label, &text(15, &TEXT, FontStyle::Normal), (left + 26, 88))?;
        left += 50 + text_width(&series.label);
    }
    let panels = area.margin(PANELS_TOP, 6, 0, 0).split_evenly((1, 2));
    panels.iter().enumerate().try_for_each(|(panel, area)| draw_panel(area, series, panel))?;
    area.present()
}

fn draw_panel(area: &Area, series: &[Series], panel: usize) -> Drawn {
    let points = || series.iter().flat_map(|series| &series.points);
    let scale = Scale::decades(&Vec::from_iter(points().flat_map(|point| point.waits_ms)));
    let most_per_s = points().map(|point| point.per_s).fold(10.0, f64::max) * 1.05;
    area.draw_text(["p50", "p99"][panel], &text(18, &TEXT, FontStyle::Bold), (MARGIN, 12))?;
    let mut chart = ChartBuilder::on(area)
        .margin_top(28)
        .margin_right(30)
        .x_label_area_size(52)
        .y_label_area_size(MARGIN)
        .build_cartesian_2d(0.0..most_per_s, scale.range())?;
    chart
        .configure_mesh()
        .max_light_lines(0)
        .bold_line_style(GRID)
        .axis_style(FAINT_TEXT.mix(0.5))
        .label_style(("sans-serif", 15).into_font().color(&FAINT_TEXT))
        .x_desc("trades offered a second")
        .x_labels(8)
        .x_label_formatter(&|per_s| format!("{per_s:.0}"))
        .y_labels(scale.most_labels())
        .y_label_formatter(&|&place| scale.label(place))
        .draw()?;
    for (series, ink) in series.iter().zip(INKS.iter().cycle()) {
        chart.draw_series(series.points.iter().map(|point| {
            let at = (point.per_s, scale.place(point.waits_ms[panel]));
            if point.is_whole_run {
                Circle::new(at, 5, ink.style())
            } else {
                Circle::new(at, 2, ink.style().color.mix(0.35).filled())
            }
        }))?;
        let corners = series.line(panel, most_per_s / BANDS).into_iter();
        let corners = Vec::from_iter(corners.map(|(per_s, wait_ms)| (per_s, scale.place(wait_ms))));
        chart.draw_series([PathElement::new(corners, ink.style())])?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_report_is_one_point_and_a_new_one_has_a_point_for_each_second() {
        let whole = r#""seconds":2,"trades":{"offered":800},"wait_ms":{"p50":4.0,"p99":null}"#;
        let second = |offered| {
            format!(r#"{{"offered":{offered},"fundable":{offered},"p50_ms":3,"p99_ms":9}}"#)
        };
        let seconds = [second(100), second(0), second(700)].join(",");
        let mut series = Series::new("both");
        series.add_report(format!("{{{whole}}}").as_bytes()).unwrap();
        series.add_report(format!(r#"{{{whole},"by_second":[{seconds}]}}"#).as_bytes()).unwrap();
        assert_eq!(series.line(1, 50.0), [(100.0, 9.0), (400.0, f64::INFINITY), (700.0, 9.0)]);
        assert!(draw_wait_against_load(&[series]).unwrap().contains("never"));
    }
}
