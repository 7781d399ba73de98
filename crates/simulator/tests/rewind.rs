//! A store that is rewound is what it was.

#![allow(clippy::unwrap_used)]

use std::time::Duration;

use harbourline_simulator::stage::{Stage, offer, trade};
use ledger::Offset;
use participant::Rewind;
use store::{MemoryStore, Row, Store};

fn rows(disk: &MemoryStore) -> Vec<Row> {
    disk.snapshot().scan(vec![]..vec![backup::OWN_ROWS]).map(Result::unwrap).collect()
}

fn rewound(disk: &MemoryStore, to: Offset) -> Option<MemoryStore> {
    let (db, fresh) = (disk.snapshot(), MemoryStore::default());
    Rewind::plan(&*db, to).unwrap()?.write_to(&fresh).unwrap();
    Some(fresh)
}

#[test]
fn every_earlier_state_comes_back_row_for_row_and_can_itself_be_rewound() {
    let steps: [fn(&mut Stage); 7] = [
        |it| it.fund("a", "100 EUR"),
        |it| it.fund("b", "10 BOND"),
        |it| _ = it.instruct("a", trade("c/t1", "a pays b 10 EUR")).unwrap(),
        |it| _ = it.instruct("b", trade("c/t1", "a pays b 10 EUR")).unwrap(),
        |it| _ = it.coordinate("c/t1", &["a", "b"]).unwrap(),
        |it| _ = it.make_offer(offer("s", "b delivers a 10 BOND for 90 EUR")).unwrap(),
        |it| _ = it.make_offer(offer("p", "a receives b 10 BOND for 90 EUR")).unwrap(),
    ];
    let (mut stage, mut states) = (Stage::default(), Vec::new());
    for step in steps {
        step(&mut stage);
        stage.pass_to(stage.now().plus(Duration::from_secs(2)));
        states.extend(["a", "b", "mint"].map(|node| (node, stage.now(), stage.disk(node))));
    }
    assert_eq!(stage.balance("a", "BOND", "a"), 10);
    let without_position =
        |disk: &MemoryStore| Vec::from_iter(rows(disk).into_iter().filter(|it| it.0 != b"@"));
    for (node, at, disk) in &states {
        let halfway = rewound(&stage.disk(node), states[12].1.max(*at)).unwrap();
        assert_eq!(
            without_position(&rewound(&halfway, *at).unwrap()),
            without_position(disk),
            "{node} at {at}"
        );
    }
    assert!(rewound(&stage.disk("a"), Offset::ZERO).is_none());
}

#[test]
fn no_store_is_rewound_to_before_its_horizon() {
    let mut stage = Stage::default();
    let times = ["1 EUR", "2 EUR", "3 EUR"].map(|amount| {
        stage.fund("a", amount);
        stage.pass_to(stage.now().plus(Duration::from_secs(2)));
        stage.now()
    });
    let disk =
        stage.altered_disk("a", |db| participant::state::schema::HORIZON.put(db, &(), &times[0]));
    assert!(rewound(&disk, times[0]).is_none() && rewound(&disk, times[1]).is_some());

    let db = disk.snapshot();
    let needless = participant::pruned_keys(&*db).flat_map(|keys| db.scan(keys.unwrap()));
    let needless = store::Changes::from_iter(needless.map(|row| (row.unwrap().0, None)));
    assert!(
        needless.keys().any(|key| key[0] == backup::OWN_ROWS),
        "the earlier rows are never pruned"
    );
    drop(db);
    disk.write(&needless).unwrap();
    assert!(rewound(&disk, times[1]).is_some());
}
