//! Writes each target's samples to `FOLDER/TARGET/`, as the beginning of a corpus.

use std::path::PathBuf;

use harbourline_fuzzing::Target;

fn main() -> std::io::Result<()> {
    let corpus = PathBuf::from(std::env::args_os().nth(1).expect("name a folder"));
    for target in Target::ALL {
        let folder = corpus.join(target.name);
        std::fs::create_dir_all(&folder)?;
        for (index, sample) in (target.samples)().into_iter().enumerate() {
            std::fs::write(folder.join(format!("sample-{index}")), sample)?;
        }
    }
    Ok(())
}
