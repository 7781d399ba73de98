//! Looks a password up in libpq's password file, whose lines read `host:port:database:user:password`.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use crate::FeedError;

/// As with libpq, a file that is missing or is open to others gives no password.
pub fn password(file: &Path, wanted: [&str; 4]) -> Result<Option<String>, FeedError> {
    let Ok(metadata) = file.metadata() else { return Ok(None) };
    if metadata.permissions().mode() & 0o077 != 0 {
        tracing::warn!(file = %file.display(), "the password file is not used, since others can open it");
        return Ok(None);
    }
    let text = input::read_text(file).map_err(|why| FeedError::bad_file("passfile", file, why))?;
    Ok(text.lines().find_map(|line| password_in(line, wanted)))
}

fn password_in(line: &str, wanted: [&str; 4]) -> Option<String> {
    let (mut letters, mut fields) = (line.chars(), vec![String::new()]);
    while let Some(letter) = letters.next() {
        match letter {
            ':' => fields.push(String::new()),
            '\\' => fields.last_mut()?.push(letters.next().unwrap_or(letter)),
            _ => fields.last_mut()?.push(letter),
        }
    }
    let matches = fields.iter().zip(wanted).all(|(field, wanted)| field == "*" || field == wanted);
    fields.into_iter().nth(wanted.len()).filter(|_| matches)
}
