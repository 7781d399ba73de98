//! Progress bars on standard error. They draw nothing unless that is a terminal.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

const REDRAW_INTERVAL: Duration = Duration::from_millis(200);

/// For work that can be counted. Its message is shown after the count.
pub fn bar(doing: &'static str, length: u64, unit: &str) -> ProgressBar {
    let counts = format!("{{wide_bar}} {{human_pos}}/{{human_len}} {unit} {{msg}}");
    show(ProgressBar::new(length), doing, &counts)
}

pub fn spinner(doing: &'static str) -> ProgressBar {
    show(ProgressBar::no_length(), doing, "{spinner}")
}

fn show(bar: ProgressBar, doing: &'static str, rest: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(&format!("{{prefix:12}} {{elapsed:>4}} {rest}"));
    let bar = bar.with_style(style.expect("the templates are constants")).with_prefix(doing);
    bar.enable_steady_tick(REDRAW_INTERVAL);
    bar.with_finish(ProgressFinish::AndClear)
}
