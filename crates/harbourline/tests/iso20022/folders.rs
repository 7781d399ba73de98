//! What others can do to the inbox and the outbox, and see of them.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};

use crate::bank::{BUY, Bank, command, market, messages_in};
use crate::support::{eventually, failure};

#[tokio::test(flavor = "multi_thread")]
async fn no_link_in_the_inbox_or_the_outbox_is_followed() {
    let test = market().await;
    let (own, other) = (test.dir().join("gateway-bank-a"), test.dir().join("other"));
    for folder in [&other, &own.join("inbox"), &own.join("outbox/.drafts/0")] {
        fs::create_dir_all(folder).unwrap();
    }
    let files = Vec::from_iter((0..70).map(|it| other.join(format!("secret-{it}"))));
    files.iter().for_each(|it| fs::write(it, "kept").unwrap());
    for number in [1, 2, 40, u64::MAX] {
        symlink(&other, own.join(format!("inbox/.claim-{number}"))).unwrap();
    }
    symlink(&files[0], own.join("outbox/.drafts/0/0")).unwrap();

    let mut bank = Bank::start(&test, "bank-a", "");
    bank.send(BUY);
    assert!(bank.expect("", &[]).await.contains("<AckdAccptd>"));
    assert!(files.iter().all(|it| fs::read_to_string(it).unwrap() == "kept"));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outbox_is_private_until_it_is_opened_to_a_group() {
    let test = market().await;
    let mut bank = Bank::start(&test, "bank-a", "");
    let outbox = bank.folder.join("outbox");
    bank.kill();
    fs::remove_dir_all(&outbox).unwrap();
    bank.send(BUY);
    bank.start_again();
    let first = async || outbox.exists().then(|| messages_in(&outbox).pop()).flatten();
    let message = eventually("an answer", first).await;
    assert_eq!([&outbox, &message].map(|it| it.metadata().unwrap().mode() & 0o077), [0, 0]);

    fs::set_permissions(&outbox, fs::Permissions::from_mode(0o775)).unwrap();
    bank.restart();
    bank.write(".umask", "");
    let allowed = bank.folder.join("inbox/.umask").metadata().unwrap().mode();
    bank.send(BUY);
    let message = eventually("an answer", first).await;
    assert_eq!(message.metadata().unwrap().mode() & 0o077, allowed & 0o060);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outbox_that_is_open_to_all_is_shut() {
    let test = market().await;
    let outbox = test.dir().join("gateway-bank-a/outbox");
    fs::create_dir_all(&outbox).unwrap();
    fs::set_permissions(&outbox, fs::Permissions::from_mode(0o755)).unwrap();
    let mut bank = Bank::start(&test, "bank-a", "");
    bank.send(BUY);
    bank.expect("sese.024", &[]).await;
    assert_eq!(outbox.metadata().unwrap().mode() & 0o077, 0);
}

/// Nobody can change the mode of a folder under `/proc`, as nobody but root can that of another user's.
#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_refuses_to_start_on_an_open_outbox_that_it_cannot_shut() {
    let test = market().await;
    fs::create_dir(test.dir().join("gateway")).unwrap();
    symlink(format!("/proc/{}/task", std::process::id()), test.dir().join("gateway/outbox"))
        .unwrap();
    let (_, why) = failure(&mut command(&test, "iso20022 gateway --as bank-a"));
    assert!(why.contains("is open to all users") && why.contains("chmod o-rwx"), "{why}");
}
