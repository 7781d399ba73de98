//! Headless Chromium, driven as a person would drive it: by the words on the page.

use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use fantoccini::actions::{InputSource, MOUSE_BUTTON_LEFT, MouseActions, PointerAction};
use fantoccini::elements::Element;
use fantoccini::key::Key;
use fantoccini::{Client, ClientBuilder, Locator};
use hyper_util::client::legacy::connect::HttpConnector;
use nix::sys::signal::{Signal, killpg};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::support::demo::pid;
use crate::support::{PATIENCE, eventually};

pub struct Browser {
    pub client: Client,
    _driver: Driver,
    /// Its path must be short, as the browser puts a socket there.
    _scratch: TempDir,
    /// Not in `/tmp`, of which Ubuntu's Chromium, a snap, has one of its own.
    downloads: TempDir,
}

/// Dropping it ends the driver and the browser, which share a process group.
struct Driver(Child);

impl Driver {
    /// With the port on which it listens.
    fn start(scratch: &Path) -> Option<(Self, String)> {
        let mut command = Command::new("chromedriver");
        command.arg("--port=0").env("TMPDIR", scratch).process_group(0);
        let child = command.stdout(Stdio::piped()).spawn();
        let mut this = Self(child.expect("chromedriver is on the PATH: scripts/setup --browser"));
        let port = BufReader::new(this.0.stdout.as_mut()?).lines().find_map(|line| {
            Some(line.ok()?.split_once("successfully on port ")?.1.trim_end_matches('.').to_owned())
        })?;
        Some((this, port))
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        let _ = killpg(pid(self.0.id()), Signal::SIGKILL);
        let _ = self.0.wait();
    }
}

impl Browser {
    pub async fn open(address: &str) -> Self {
        let scratch = tempfile::tempdir().unwrap();
        let downloads = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        // It takes a port that is free for IPv6, and gives up if that one is in use for IPv4.
        let started = (0..10).find_map(|_| Driver::start(scratch.path()));
        let (driver, port) = started.expect("chromedriver runs");

        let mut arguments = vec![
            "--headless",
            "--window-size=1280,900",
            "--disable-gpu",
            "--disable-quic",
            "--disable-dev-shm-usage",
            "--no-first-run",
            "--no-proxy-server",
            "--disable-background-networking",
            "--disable-component-update",
            "--disable-sync",
        ];
        // Chromium's sandbox refuses to start as root.
        arguments.extend(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
        let preferences = json!({ "download.default_directory": downloads.path() });
        let capabilities = json!({
            // A participant's certificate is from its consortium's own authority.
            "acceptInsecureCerts": address.starts_with("https:"),
            "goog:chromeOptions": { "args": arguments, "prefs": preferences },
        });
        let client = ClientBuilder::new(HttpConnector::new())
            .capabilities(capabilities.as_object().unwrap().clone())
            .connect(&format!("http://127.0.0.1:{port}"))
            .await
            .expect("the browser starts");
        client.goto(address).await.unwrap();
        Self { client, _driver: driver, _scratch: scratch, downloads }
    }

    pub async fn run(&self, script: &str) -> Value {
        self.client.execute(script, Vec::new()).await.unwrap()
    }

    pub async fn go(&self, fragment: &str) {
        self.run(&format!("location.hash = '{fragment}'")).await;
    }

    /// Waits until the card with this title, or else the element with this selector, shows all of
    /// `expected`, and returns its text with single spaces.
    pub async fn sees(&self, part: &str, expected: &[&str]) -> String {
        let script = "const [part] = arguments;
            const card = [...document.querySelectorAll('section')].find((it) => it.ariaLabel === part);
            return (card ?? document.querySelector(part))?.innerText.replace(/\\s+/g, ' ') ?? ''";
        let deadline = Instant::now() + PATIENCE;
        loop {
            // It fails if the page is reloading just then.
            let text = self.client.execute(script, vec![part.into()]).await.unwrap_or_default();
            let text = text.as_str().unwrap_or_default();
            if expected.iter().all(|it| text.contains(it)) {
                return text.to_owned();
            }
            if Instant::now() >= deadline {
                let page = self.run("return document.body.innerText").await;
                panic!("{part} never showed {expected:?}. The page says: {page}");
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    /// Waits until this expression is true.
    pub async fn until(&self, condition: &str) {
        let script = format!("return !!({condition})");
        eventually(condition, async || (self.run(&script).await == true).then_some(())).await;
    }

    /// The link, button or choice with these words, if there is one that is enabled.
    async fn control(&self, words: &str) -> Option<Element> {
        let path = format!(
            "//*[self::a or self::button or self::strong[ancestor::label]][not(@disabled)]\
             [normalize-space()='{words}' or @aria-label='{words}']"
        );
        self.client.find(Locator::XPath(&path)).await.ok()
    }

    /// Brings the pointer to the control with these words, once there is one, and clicks it. If the
    /// control moves away or is disabled just then, it tries again, as a person would.
    pub async fn press(&self, words: &str) {
        let watch = "window.isPressAwaited = true;
            arguments[0].addEventListener('click', ({ x, y }) => {
                Object.assign(window, { isPressAwaited: false, pressedAt: [x, y] });
            }, { once: true })";
        let click = async || {
            let control = self.control(words).await?;
            self.use_mouse([PointerAction::MoveTo {
                duration: Some(Duration::ZERO),
                x: 0.0,
                y: 0.0,
            }])
            .await;
            self.client.execute(watch, vec![json!(control)]).await.ok()?;
            control.click().await.ok()?;
            (self.run("return !window.isPressAwaited").await == true).then_some(())
        };
        eventually(&format!("\"{words}\" can be pressed"), click).await;
    }

    /// Waits until the button with these words is enabled just where the last press was, and clicks there.
    pub async fn click_again_on(&self, words: &str) {
        self.until(&format!(
            "[document.elementFromPoint(...pressedAt)]
                .some((it) => !it.disabled && (it.ariaLabel ?? it.innerText) === '{words}')"
        ))
        .await;
        self.click_again().await;
    }

    /// Clicks where the last press was, whatever is there by now.
    pub async fn click_again(&self) {
        let (x, y) = serde_json::from_value(self.run("return pressedAt").await).unwrap();
        let (duration, button) = (Some(Duration::ZERO), MOUSE_BUTTON_LEFT);
        self.use_mouse([
            PointerAction::MoveTo { duration, x, y },
            PointerAction::Down { button },
            PointerAction::Up { button },
        ])
        .await;
    }

    async fn use_mouse(&self, actions: impl IntoIterator<Item = PointerAction>) {
        let mouse = actions.into_iter().fold(MouseActions::new("mouse".into()), MouseActions::then);
        self.client.perform_actions(mouse).await.unwrap();
    }

    /// Types into the field with this selector. In a list, that chooses.
    pub async fn fill(&self, selector: &str, text: &str) {
        let find = async || self.client.find(Locator::Css(selector)).await.ok();
        let field = eventually(&format!("{selector} is there"), find).await;
        if field.tag_name().await.unwrap() == "select" {
            return field.select_by_label(text).await.unwrap();
        }
        // The driver's own way to clear a field fires no `input` event, unlike any of a user's.
        let select = "arguments[0].focus(); arguments[0].select()";
        self.client.execute(select, vec![json!(field)]).await.unwrap();
        field.send_keys(&format!("{}{text}", Key::Backspace)).await.unwrap();
    }

    pub async fn downloaded(&self, name: &str) -> PathBuf {
        let file = self.downloads.path().join(name);
        let is_whole = async || std::fs::metadata(&file).ok().filter(|it| it.len() > 0);
        eventually(&format!("{name} is saved"), is_whole).await;
        file
    }
}
