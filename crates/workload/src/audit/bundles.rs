//! What operators are handed, and what those who run no participant keep.

use std::fs::File;
use std::io;
use std::path::Path;

use cluster::{Cluster, Role};

use super::names::Names;
use super::{NOBODY, Source};
use crate::check::{Findings, Place, Search, list_files, unless_deleted};
use crate::driver::ReplayError;
use crate::trace::World;

/// A bundle may have no memo, and no name but those of its machine's own parties. Nor may another role's folder.
pub(super) fn search(
    cluster: &Cluster,
    world: &World,
    memos: &Search<Source>,
) -> Result<Findings, ReplayError> {
    let (names, mut findings) = (Names::of(world), Findings::default());
    let mut search = |folder: &Path, allowed: &[&str], memos: Option<&Search<Source>>| {
        let searched = for_each_file(folder, |path| {
            let name = &*path.to_string_lossy();
            findings.merge(names.search(name, File::open(path)?, allowed)?);
            let place = Place { kind: Source::Files, node: NOBODY, name };
            memos.map_or(Ok(()), |it| it.examine(place, File::open(path)?).map(drop))
        });
        searched.map_err(ReplayError::io("search", folder))
    };
    for node in cluster.nodes_here().filter(|it| it.role != Role::Participant) {
        search(&cluster.node_dir(&node.name), &[], None)?;
    }
    let updates = cluster.dir().join("updates").read_dir().into_iter().flatten().flatten();
    let holders = updates
        .map(|it| it.path())
        .chain(["machines", "founding"].map(|it| cluster.dir().join(it)));
    for bundle in holders.flat_map(|it| it.read_dir()).flatten().flatten() {
        let name = bundle.file_name().to_string_lossy().into_owned();
        let machine = cluster.node(&name).ok().and_then(|it| it.machine.clone()).unwrap_or(name);
        let nodes = cluster.nodes.iter().filter(|it| it.machine.as_ref() == Some(&machine));
        let hosts = Vec::from_iter(nodes.flat_map(|it| &it.participant));
        let own = cluster.participants.iter().filter(|it| hosts.contains(&&it.name));
        let parties = Vec::from_iter(own.flat_map(|it| &it.parties).map(String::as_str));
        search(&bundle.path(), &parties, Some(memos))?;
    }
    Ok(findings)
}

fn for_each_file(path: &Path, mut search: impl FnMut(&Path) -> io::Result<()>) -> io::Result<()> {
    let mut files = Vec::new();
    match path.is_dir() {
        true => list_files(path, &mut files)?,
        false => files.push(path.to_owned()),
    }
    files.iter().try_for_each(|it| unless_deleted(search(it)).map(drop))
}
