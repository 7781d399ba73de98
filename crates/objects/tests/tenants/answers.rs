//! Whoever is on the path to the server can make a call fail, and can make none seem to succeed.

use std::sync::Mutex;

use futures::TryStreamExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

use super::*;

/// One message of HTTP, which here is always text and says how long it is.
async fn read_message(connection: &mut TcpStream) -> Option<String> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        head.push(connection.read_u8().await.ok()?.into());
    }
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
    let mut body = vec![0; length.map_or(0, |length| length.parse().unwrap())];
    connection.read_exact(&mut body).await.ok()?;
    Some(head + str::from_utf8(&body).unwrap())
}

/// A client whose requests pass through `on_the_way_there`, and whose answers through `on_the_way_back`.
async fn client_behind(
    (dir, server, _): &(TempDir, String, Arc<dyn ObjectStore>),
    on_the_way_there: fn(String) -> String,
    on_the_way_back: impl Fn(String) -> String + Send + Sync + 'static,
) -> Arc<dyn ObjectStore> {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, server) = (listener.local_addr().unwrap().to_string(), server.clone());
    tokio::spawn(async move {
        loop {
            let (mut near, _) = listener.accept().await.unwrap();
            let Some(request) = read_message(&mut near).await else { continue };
            let mut far = TcpStream::connect(&server).await.unwrap();
            far.write_all(on_the_way_there(request).as_bytes()).await.unwrap();
            let answer = on_the_way_back(read_message(&mut far).await.unwrap());
            let _ = near
                .write_all(answer.replacen("\r\n", "\r\nconnection: close\r\n", 1).as_bytes())
                .await;
        }
    });
    client(&address, dir.path().join("tenant.key"))
}

async fn read(store: &dyn ObjectStore) -> object_store::Result<Vec<u8>> {
    Ok(store.get(&"own/backup".into()).await?.bytes().await?.into())
}

async fn server_with_a_backup() -> (TempDir, String, Arc<dyn ObjectStore>) {
    let server = start().await;
    server.2.put(&"own/backup".into(), "ours".into()).await.unwrap();
    server
}

#[tokio::test]
async fn a_put_that_never_arrived_is_not_taken_for_stored() {
    let server = start().await;
    let spoil = |request: String| request.replace("Signature=", "Signature=0");
    let pretend = |_| "HTTP/1.1 200 OK\r\netag: \"1\"\r\ncontent-length: 0\r\n\r\n".to_owned();
    let store = client_behind(&server, spoil, pretend).await;
    store.put(&"own/backup".into(), "ours".into()).await.unwrap_err();
}

#[tokio::test]
async fn an_answer_that_was_once_true_is_not_taken_again() {
    let (server, first) = (server_with_a_backup().await, Mutex::new(None));
    let repeat = move |answer: String| first.lock().unwrap().get_or_insert(answer).clone();
    let store = client_behind(&server, |request| request, repeat).await;
    assert_eq!(read(&*store).await.unwrap(), b"ours");
    server.2.delete(&"own/backup".into()).await.unwrap();
    read(&*store).await.unwrap_err();
}

#[tokio::test]
async fn no_object_or_listing_is_altered_cut_short_or_said_to_be_missing() {
    let server = server_with_a_backup().await;
    let store = client_behind(&server, |it| it, |it| it.replace("ours", "mine")).await;
    read(&*store).await.unwrap_err();

    let store = client_behind(&server, |it| it, |it| it.replace("/backup<", "/gone__<")).await;
    store.list(None).try_collect::<Vec<_>>().await.unwrap_err();

    let cut = |answer: String| answer.replace("length: 4", "length: 0").replace("\nours", "\n");
    read(&*client_behind(&server, |it| it, cut).await).await.unwrap_err();

    let ask_for_less = |request: String| request.replacen("\r\n", "\r\nrange: bytes=0-1\r\n", 1);
    read(&*client_behind(&server, ask_for_less, |it| it).await).await.unwrap_err();

    let store = client_behind(&server, |it| it, |it| it.replace("200 OK", "404 Not Found")).await;
    assert!(!matches!(read(&*store).await, Ok(_) | Err(object_store::Error::NotFound { .. })));
}

/// Bug 430. The deletion is repeated all the time, so that it falls between any two steps of a put.
#[tokio::test(flavor = "multi_thread")]
async fn nor_does_a_deletion_that_races_with_the_put() {
    static SEEN: Mutex<String> = Mutex::new(String::new());
    let server = server_with_a_backup().await;
    let record = |request: String| {
        request.clone_into(&mut SEEN.lock().unwrap());
        request
    };
    let store = client_behind(&server, record, |it| it).await;
    store.delete(&"own/backup".into()).await.unwrap();
    // A file's time is that of the kernel's last tick.
    tokio::time::sleep(Duration::from_millis(50)).await;
    let mut repeaters = tokio::task::JoinSet::new();
    for _ in 0..8 {
        let (address, deletion) = (server.1.clone(), SEEN.lock().unwrap().clone());
        repeaters.spawn(async move {
            while let Ok(mut connection) = TcpStream::connect(&address).await {
                while connection.write_all(deletion.as_bytes()).await.is_ok()
                    && read_message(&mut connection).await.is_some()
                {}
            }
        });
    }
    for _ in 0..100 {
        server.2.put(&"own/backup".into(), "ours".into()).await.unwrap();
        assert_eq!(read(&*server.2).await.unwrap(), b"ours");
        server.2.delete(&"own/backup".into()).await.unwrap();
    }
}

/// Bug 423. A part that was found damaged is deleted, and then stored again under the same name.
#[tokio::test]
async fn a_deletion_that_is_repeated_or_held_back_takes_no_later_object_of_that_name() {
    static SEEN: Mutex<String> = Mutex::new(String::new());
    let server = server_with_a_backup().await;
    let record = |request: String| {
        request.clone_into(&mut SEEN.lock().unwrap());
        request
    };
    let store = client_behind(&server, record, |it| it).await;
    store.delete(&"own/backup".into()).await.unwrap();
    read(&*server.2).await.unwrap_err();
    // A file's time is that of the kernel's last tick.
    tokio::time::sleep(Duration::from_millis(50)).await;
    server.2.put(&"own/backup".into(), "ours".into()).await.unwrap();

    let deletion = SEEN.lock().unwrap().clone();
    let without_ours = deletion.split("\r\n").filter(|line| !line.starts_with("harbourline-"));
    for request in [Vec::from_iter(without_ours).join("\r\n"), deletion] {
        let mut connection = TcpStream::connect(&server.1).await.unwrap();
        connection.write_all(request.as_bytes()).await.unwrap();
        read_message(&mut connection).await.unwrap();
        assert_eq!(read(&*server.2).await.unwrap(), b"ours");
    }
    store.delete(&"own/backup".into()).await.unwrap();
    read(&*server.2).await.unwrap_err();
}

/// Bug 745. A segment of the log takes the name of one that was given up, and a leader's note that of its last.
#[tokio::test]
async fn a_put_that_is_repeated_replaces_no_later_object_of_that_name() {
    static SEEN: Mutex<String> = Mutex::new(String::new());
    let server = start().await;
    let record = |request: String| {
        request.clone_into(&mut SEEN.lock().unwrap());
        request
    };
    let store = client_behind(&server, record, |it| it).await;
    store.put(&"own/backup".into(), "given up".into()).await.unwrap();
    server.2.put(&"own/backup".into(), "ours".into()).await.unwrap();

    let put = SEEN.lock().unwrap().clone();
    let without_ours = put.split("\r\n").filter(|line| !line.starts_with("harbourline-"));
    for request in [Vec::from_iter(without_ours).join("\r\n"), put] {
        let mut connection = TcpStream::connect(&server.1).await.unwrap();
        connection.write_all(request.as_bytes()).await.unwrap();
        read_message(&mut connection).await.unwrap();
        assert_eq!(read(&*server.2).await.unwrap(), b"ours");
    }
    store.put(&"own/backup".into(), "later".into()).await.unwrap();
    assert_eq!(read(&*server.2).await.unwrap(), b"later");
}
