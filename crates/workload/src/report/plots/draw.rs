//! How a plot looks: waits above rates, on one axis of time, with the faults shaded behind both.
//!
//! No font is loaded, so that a bare server can draw. Text is set by whoever views the file, and
//! the room that it needs is estimated.

use std::io::{self, Write};
use std::ops::Range;

use plotters::coord::Shift;
use plotters::prelude::*;
use plotters::style::text_anchor::{HPos, Pos, VPos};

const WIDTH: i32 = 1_200;
const LEFT: i32 = 84;
const RIGHT: i32 = WIDTH - 36;
const TITLE_HEIGHT: i32 = 78;
const HEADING_HEIGHT: i32 = 34;
const WAITS_HEIGHT: i32 = 300;
const RATES_HEIGHT: i32 = 220;
const AXIS_HEIGHT: i32 = 40;
/// Faults are named in lanes above the waits. A name for which no lane has room is left out.
const MAX_LANES: usize = 6;
const LANE_HEIGHT: i32 = 22;
const CHARACTER_WIDTH: i32 = 7;

pub(super) const TEXT: RGBColor = RGBColor(0x1f, 0x29, 0x37);
pub(super) const FAINT_TEXT: RGBColor = RGBColor(0x5b, 0x65, 0x73);
pub(super) const GRID: RGBColor = RGBColor(0xe5, 0xe7, 0xeb);
const FAULT: RGBColor = RGBColor(0xe6, 0x9f, 0x00);
const FAULT_TEXT: RGBColor = RGBColor(0x8a, 0x5a, 0x00);

pub(super) type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;
pub(super) type Drawn = Result<(), DrawingAreaErrorKind<io::Error>>;

pub struct Plot<'a> {
    pub title: String,
    pub subtitle: String,
    pub time_ms: Range<f64>,
    pub bands: &'a [Band],
    pub waits: Panel,
    pub rates: Panel,
}

/// A fault.
pub struct Band {
    pub name: String,
    pub time_ms: Range<f64>,
}

pub struct Panel {
    pub heading: &'static str,
    pub note: String,
    /// From the back to the front.
    pub lines: Vec<Line>,
}

pub struct Line {
    pub name: &'static str,
    pub ink: Ink,
    /// A value for each window, in order. The line breaks where a window is missing.
    pub steps: Vec<(Range<f64>, f64)>,
}

/// From Okabe and Ito's palette, whose colours the colour-blind can tell apart.
#[derive(Clone, Copy)]
pub enum Ink {
    Grey,
    Blue,
    Red,
    Green,
    Purple,
}

impl Ink {
    pub fn style(self) -> ShapeStyle {
        match self {
            // Wider, so that it shows around the line that usually lies on top of it.
            Self::Grey => RGBColor(0xc3, 0xc9, 0xd2).stroke_width(4),
            Self::Blue => RGBColor(0x00, 0x72, 0xb2).stroke_width(2),
            Self::Red => RGBColor(0xd5, 0x5e, 0x00).stroke_width(2),
            Self::Green => RGBColor(0x00, 0x9e, 0x73).stroke_width(2),
            Self::Purple => RGBColor(0xcc, 0x79, 0xa7).stroke_width(2),
        }
    }
}

/// A vertical axis.
pub(super) enum Scale {
    /// In powers of ten of a millisecond. Infinite waits lie one step above the highest.
    Decades {
        lowest: f64,
        highest: f64,
        has_never: bool,
    },
    Linear {
        highest: f64,
    },
}

impl Scale {
    pub fn decades(values: &[f64]) -> Self {
        let finite = || values.iter().copied().filter(|value| value.is_finite());
        let lowest = finite().fold(10.0, f64::min).max(0.1).log10().floor();
        let highest = finite().fold(100.0, f64::max).log10().ceil().max(lowest + 2.0);
        Self::Decades { lowest, highest, has_never: values.contains(&f64::INFINITY) }
    }

    pub fn range(&self) -> Range<f64> {
        match *self {
            Self::Decades { lowest, highest, has_never } => {
                lowest..highest + if has_never { 1.1 } else { 0.1 }
            }
            Self::Linear { highest } => 0.0..highest * 1.08,
        }
    }

    pub fn most_labels(&self) -> usize {
        match self {
            Self::Decades { .. } => (self.range().end - self.range().start) as usize + 1,
            Self::Linear { .. } => 7,
        }
    }

    pub fn place(&self, value: f64) -> f64 {
        match *self {
            Self::Decades { lowest, highest, .. } => {
                value.max(0.0).log10().clamp(lowest, highest + 1.0)
            }
            Self::Linear { .. } => value,
        }
    }

    pub fn label(&self, place: f64) -> String {
        match *self {
            Self::Decades { highest, .. } if place > highest + 0.5 => "never".into(),
            Self::Decades { .. } => super::spelled(10_f64.powf(place)),
            Self::Linear { .. } => format!("{place:.0}"),
        }
    }
}

impl Panel {
    fn values(&self) -> impl Iterator<Item = f64> {
        self.lines.iter().flat_map(|line| &line.steps).map(|step| step.1)
    }

    /// With the legend at its right.
    fn draw_heading(&self, area: &Area, top: i32) -> Drawn {
        let middle = top + HEADING_HEIGHT / 2;
        area.draw_text(self.heading, &text(18, &TEXT, FontStyle::Bold), (LEFT, middle))?;
        let note_left = LEFT + text_width(self.heading) * 4 / 3 + 12;
        area.draw_text(&self.note, &text(15, &FAINT_TEXT, FontStyle::Normal), (note_left, middle))?;
        let entry_width = |line: &Line| 44 + text_width(line.name);
        let mut left = RIGHT + 18 - self.lines.iter().map(entry_width).sum::<i32>();
        for line in &self.lines {
            area.draw(&PathElement::new([(left, middle), (left + 20, middle)], line.ink.style()))?;
            area.draw_text(line.name, &text(15, &TEXT, FontStyle::Normal), (left + 26, middle))?;
            left += entry_width(line);
        }
        Ok(())
    }
}

impl Plot<'_> {
    pub fn write(&self, out: &mut impl Write) -> io::Result<()> {
        let mut svg = String::new();
        self.draw(&mut svg).map_err(io::Error::other)?;
        out.write_all(svg.as_bytes())
    }

    fn draw(&self, svg: &mut String) -> Drawn {
        let lanes = self.lanes();
        let lanes_top = TITLE_HEIGHT + HEADING_HEIGHT;
        let waits_top = lanes_top + lanes.len() as i32 * LANE_HEIGHT;
        let rates_top = waits_top + WAITS_HEIGHT + AXIS_HEIGHT + HEADING_HEIGHT;
        let size = (WIDTH as u32, (rates_top + RATES_HEIGHT + AXIS_HEIGHT) as u32);
        let area = SVGBackend::with_string(svg, size).into_drawing_area();
        area.fill(&WHITE)?;
        area.draw_text(&self.title, &text(27, &TEXT, FontStyle::Bold), (LEFT, 30))?;
        area.draw_text(&self.subtitle, &text(17, &FAINT_TEXT, FontStyle::Normal), (LEFT, 57))?;

        for (number, lane) in (1..).zip(&lanes) {
            let bottom = lanes_top + number * LANE_HEIGHT;
            for band in lane {
                let (bar, style) = (self.pixels(band), text(15, &FAULT_TEXT, FontStyle::Normal));
                let corners = [(bar.start, bottom - 3), (bar.end, bottom)];
                area.draw(&Rectangle::new(corners, FAULT.filled()))?;
                area.draw_text(&band.name, &style, (self.name_pixels(band).start, bottom - 11))?;
            }
        }
        let (waits, rates) = (&self.waits, &self.rates);
        waits.draw_heading(&area, TITLE_HEIGHT)?;
        self.draw_panel(
            &area,
            waits,
            &Scale::decades(&Vec::from_iter(waits.values())),
            waits_top,
            WAITS_HEIGHT,
        )?;
        rates.draw_heading(&area, rates_top - HEADING_HEIGHT)?;
        let linear = Scale::Linear { highest: rates.values().fold(5.0, f64::max) };
        self.draw_panel(&area, rates, &linear, rates_top, RATES_HEIGHT)?;
        area.present()
    }

    fn draw_panel(
        &self,
        area: &Area,
        panel: &Panel,
        scale: &Scale,
        top: i32,
        height: i32,
    ) -> Drawn {
        for band in self.visible_bands().map(|band| self.pixels(band)) {
            let corners = [(band.start, top), (band.end, top + height)];
            area.draw(&Rectangle::new(corners, FAULT.mix(0.13).filled()))?;
        }
        let area = area.clone().shrink((0, top), (RIGHT, height + AXIS_HEIGHT));
        let mut chart = ChartBuilder::on(&area)
            .x_label_area_size(AXIS_HEIGHT)
            .y_label_area_size(LEFT)
            .build_cartesian_2d(self.time_ms.clone(), scale.range())?;
        chart
            .configure_mesh()
            .disable_x_mesh()
            .max_light_lines(0)
            .bold_line_style(GRID)
            .axis_style(FAINT_TEXT.mix(0.5))
            .label_style(("sans-serif", 15).into_font().color(&FAINT_TEXT))
            .x_labels(16)
            .x_label_formatter(&|at_ms| format!("{} s", at_ms.round() / 1e3))
            .y_labels(scale.most_labels())
            .y_label_formatter(&|&place| scale.label(place))
            .draw()?;
        for line in &panel.lines {
            let stretches = line.steps.chunk_by(|one, next| one.0.end == next.0.start);
            chart.draw_series(stretches.map(|steps| {
                let corners = steps.iter().flat_map(|(window, value)| {
                    [window.start, window.end].map(|at_ms| (self.clamp(at_ms), scale.place(*value)))
                });
                PathElement::new(corners.collect::<Vec<_>>(), line.ink.style())
            }))?;
        }
        Ok(())
    }

    fn visible_bands(&self) -> impl Iterator<Item = &Band> {
        let Range { start, end } = self.time_ms;
        self.bands.iter().filter(move |it| it.time_ms.start <= end && it.time_ms.end >= start)
    }

    /// Each fault goes into the first lane in which neither its bar nor its name meets another's.
    fn lanes(&self) -> Vec<Vec<&Band>> {
        let mut lanes: Vec<Vec<&Band>> = Vec::new();
        for band in self.visible_bands() {
            let left = self.name_pixels(band).start;
            let is_clear =
                |other: &&Band| self.pixels(other).end.max(self.name_pixels(other).end) + 8 <= left;
            if let Some(lane) = lanes.iter_mut().find(|lane| lane.iter().all(is_clear)) {
                lane.push(band);
            } else if lanes.len() < MAX_LANES {
                lanes.push(vec![band]);
            }
        }
        lanes
    }

    fn clamp(&self, at_ms: f64) -> f64 {
        at_ms.clamp(self.time_ms.start, self.time_ms.end)
    }

    /// Wide enough to see, however short the fault.
    fn pixels(&self, band: &Band) -> Range<i32> {
        let per_ms = f64::from(RIGHT - LEFT) / (self.time_ms.end - self.time_ms.start);
        let pixel = |at_ms| LEFT + ((self.clamp(at_ms) - self.time_ms.start) * per_ms) as i32;
        let left = pixel(band.time_ms.start);
        left..pixel(band.time_ms.end).max(left + 2)
    }

    fn name_pixels(&self, band: &Band) -> Range<i32> {
        let width = text_width(&band.name);
        let left = self.pixels(band).start.min(WIDTH - width);
        left..left + width
    }
}

/// Placed by the middle of its left edge.
pub(super) fn text(size: i32, colour: &RGBColor, style: FontStyle) -> TextStyle<'static> {
    ("sans-serif", size, style).into_font().color(colour).pos(Pos::new(HPos::Left, VPos::Center))
}

pub(super) fn text_width(text: &str) -> i32 {
    text.len() as i32 * CHARACTER_WIDTH
}
