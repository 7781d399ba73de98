//! Every request is answered, whatever is in it. A panic, which ends a real server, shows here as none.

use object_store::aws::{AwsAuthorizer, AwsCredential};
use object_store::client::HttpRequest;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::*;

const DELETION: &str = "<Delete><Object><Key>own/other</Key></Object></Delete>";
const ODDITIES: [&str; 16] = [
    "",
    "-",
    "/",
    "%",
    "%00",
    "%ff",
    "=?=",
    "=?",
    "&",
    "&#x0;",
    "<",
    "<![CDATA[",
    "é",
    "0",
    " ",
    "99999999999999999999",
];

/// The tenant's request as it goes over the wire, or nothing if HTTP has no room for it.
fn signed(method: &str, target: &str, header: (&str, &str), body: &str) -> Option<String> {
    let request = http::Request::builder().method(method).uri(format!("http://server{target}"));
    let mut request: HttpRequest =
        request.header(header.0, header.1).body(body.to_owned().into()).ok()?;
    // The signer takes every header for text.
    header.1.is_ascii().then_some(())?;
    let key = AwsCredential { key_id: "tenant".into(), secret_key: "secret".into(), token: None };
    AwsAuthorizer::new(&key, "s3", "local").try_authorize(&mut request, None).ok()?;
    let mut text = format!("{method} {target} HTTP/1.1\r\nhost: server\r\n");
    for (name, value) in request.headers() {
        text += &format!("{name}: {}\r\n", value.to_str().ok()?);
    }
    Some(format!("{text}content-length: {}\r\n\r\n{body}", body.len()))
}

async fn status(address: &str, request: &str) -> u16 {
    let mut connection = TcpStream::connect(address).await.unwrap();
    connection.write_all(request.as_bytes()).await.unwrap();
    let mut line = [0; 12];
    let answer = tokio::time::timeout(Duration::from_secs(60), connection.read_exact(&mut line));
    assert!(matches!(answer.await, Ok(Ok(_))), "this got no answer:\n{request}");
    str::from_utf8(&line[9..]).unwrap().parse().unwrap()
}

fn mutated(text: &str, rng: &mut StdRng) -> String {
    let from = rng.random_range(0..=text.len());
    let to = text.len().min(from + rng.random_range(0..3));
    format!("{}{}{}", &text[..from], ODDITIES.choose(rng).unwrap(), &text[to..])
}

#[tokio::test]
async fn the_requests_that_once_ended_the_server_are_refused() {
    let (_dir, address, _) = start().await;
    let zeros = "0".repeat(64);
    let presigned = format!(
        "GET /?X-Amz-Date=2027-101T000000Z&X-Amz-Algorithm=a&X-Amz-Expires=1&X-Amz-SignedHeaders=host\
         &X-Amz-Credential=a/20270101/a/s3/aws4_request&X-Amz-Signature={zeros} HTTP/1.1\r\n\r\n"
    );
    assert_eq!(status(&address, &presigned).await, 400);
    let put = |header| signed("PUT", "/ledger/own/a", header, "").unwrap();
    assert_eq!(status(&address, &put(("content-md5", "AA=="))).await, 200);
    assert_eq!(status(&address, &put(("x-amz-meta-a", "=?="))).await, 403);
}

#[tokio::test]
async fn no_mutation_of_a_request_goes_unanswered_before_or_after_its_signing() {
    let (_dir, address, store) = start().await;
    store.put(&"own/object".into(), "0123456789".into()).await.unwrap();
    let sound = [
        ["GET", "/ledger/own/object", "range", "bytes=2-5", ""],
        ["GET", "/ledger/own/object", "range", "bytes=-5", ""],
        ["PUT", "/ledger/own/other", "content-md5", "AA==", "contents"],
        ["GET", "/ledger?list-type=2&prefix=own%2F&delimiter=%2F", "range", "bytes=0-", ""],
        ["POST", "/ledger?delete", "content-type", "application/xml", DELETION],
    ];
    let rng = &mut StdRng::seed_from_u64(401);
    for words in sound {
        let sign = |[method, target, name, value, body]: [&str; 5]| {
            signed(method, target, (name, value), body)
        };
        let whole = sign(words).unwrap();
        assert!(status(&address, &whole).await < 300, "{whole}");
        for _ in 0..300 {
            let (mut words, at) = (words, *[1, 3, 4].choose(rng).unwrap());
            let word = mutated(words[at], rng);
            words[at] = &word;
            if let Some(request) = sign(words) {
                status(&address, &request).await;
            }
            // The length stays as it is, or the server would rightly wait for more.
            let (head, rest) = whole.split_at(whole.find("\r\ncontent-length").unwrap());
            let mut lines = Vec::from_iter(head.split("\r\n").map(str::to_owned));
            let at = rng.random_range(0..lines.len());
            lines[at] = mutated(&lines[at], rng);
            status(&address, &(lines.join("\r\n") + rest)).await;
        }
    }
}

/// Reads no more of the answer than its status.
async fn begin(address: &str, request: &str, status: u16) -> TcpStream {
    let mut connection = TcpStream::connect(address).await.unwrap();
    connection.write_all(request.as_bytes()).await.unwrap();
    let mut line = [0; 12];
    connection.read_exact(&mut line).await.unwrap();
    assert_eq!(str::from_utf8(&line[9..]).unwrap(), status.to_string());
    connection
}

/// Bug 419. Four such objects fill the folder's memory for answers.
#[tokio::test(flavor = "multi_thread")]
async fn a_download_waits_while_its_tenants_unread_ones_fill_their_memory() {
    let (dir, address, store) = start().await;
    store.put(&"own/large".into(), "".into()).await.unwrap();
    let file = fs::File::create(dir.path().join(BUCKET).join("own/large")).unwrap();
    file.set_len(128 << 20).unwrap();
    let get = signed("GET", "/ledger/own/large", ("range", "bytes=0-"), "").unwrap();
    let mut unread = Vec::new();
    for _ in 0..4 {
        unread.push(begin(&address, &get, 206).await);
    }
    let mut fifth = std::pin::pin!(begin(&address, &get, 206));
    let early = tokio::time::timeout(Duration::from_secs(3), &mut fifth).await;
    assert!(early.is_err(), "the server holds every download");
    store.put(&"own/backup".into(), "ours".into()).await.unwrap();
    drop(unread);
    tokio::time::timeout(Duration::from_secs(60), fifth).await.unwrap();
}

/// Bug 419.
#[tokio::test(flavor = "multi_thread")]
async fn a_tenant_has_only_so_many_connections_and_no_huge_deletion_on_any() {
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).unwrap();
    let (_dir, address, _) = start().await;
    let get = signed("GET", "/ledger/own/none", ("range", "bytes=0-"), "").unwrap();
    let mut open = Vec::new();
    for _ in 0..=512 {
        open.push(begin(&address, &get, 404).await);
    }
    let rest = &mut Vec::new();
    let closed = tokio::time::timeout(Duration::from_secs(60), open[0].read_to_end(rest)).await;
    assert!(closed.is_ok(), "the server keeps every connection");

    // Only its last byte is missing.
    let padded = format!("{DELETION}{}", " ".repeat(300 << 10));
    let delete = signed("POST", "/ledger?delete", ("content-type", "application/xml"), &padded);
    let delete = delete.unwrap();
    let mut connection = TcpStream::connect(&address).await.unwrap();
    let _ = connection.write_all(&delete.as_bytes()[..delete.len() - 1]).await;
    let answered = tokio::time::timeout(Duration::from_secs(60), connection.read(&mut [0])).await;
    assert!(answered.is_ok(), "the server waits for all of it");
}

/// Bug 421. A pipe stands for a disk that is slow, since whoever opens it waits for a writer.
#[test]
fn calls_that_a_tenant_hangs_up_on_count_against_it_until_the_disk_has_done_with_them() {
    const THREADS: usize = 64;
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.max_blocking_threads(THREADS).enable_all().build().unwrap();
    let is_served = runtime.block_on(async {
        let (dir, address, store) = start().await;
        store.put(&"own/backup".into(), "ours".into()).await.unwrap();
        let pipe = dir.path().join(BUCKET).join("own/slow");
        assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
        let get = signed("GET", "/ledger/own/slow", ("range", "bytes=0-"), "").unwrap();
        for _ in 0..4 * THREADS {
            let mut connection = TcpStream::connect(&address).await.unwrap();
            connection.write_all(get.as_bytes()).await.unwrap();
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        // Every other tenant's call needs one of these threads.
        let others_call = tokio::task::spawn_blocking(|| ());
        let is_served = tokio::time::timeout(Duration::from_secs(30), others_call).await.is_ok();
        let _writer = fs::File::options().read(true).write(true).open(pipe).unwrap();
        store.get(&"own/backup".into()).await.unwrap();
        is_served
    });
    runtime.shutdown_background();
    assert!(is_served, "one tenant's calls have taken every thread");
}

/// Bug 422.
#[tokio::test(flavor = "multi_thread")]
async fn a_listing_comes_in_pages_that_fit_the_memory_which_it_is_counted_for() {
    const FILES: usize = 9_000;
    let (dir, address, store) = start().await;
    // Each of these signs takes five bytes in XML.
    let folder = format!("own{}", format!("/{}", "&".repeat(240)).repeat(3));
    let on_disk = dir.path().join(BUCKET).join(&folder);
    fs::create_dir_all(on_disk.join("within")).unwrap();
    let names = Vec::from_iter((0..FILES).map(|it| format!("{it:05}{}", "&".repeat(240))));
    for name in names.iter().map(String::as_str).chain(["unfinished#1", "within/last"]) {
        fs::write(on_disk.join(name), "").unwrap();
    }
    for delimiter in ["", "&delimiter=%2F"] {
        let prefix = folder.replace('&', "%26").replace('/', "%2F");
        let target = format!("/ledger?list-type=2&prefix={prefix}{delimiter}");
        let list = signed("GET", &target, ("range", "bytes=0-"), "").unwrap();
        let list = list.replacen("\r\n", "\r\nconnection: close\r\n", 1);
        let bytes = begin(&address, &list, 200).await.read_to_end(&mut Vec::new()).await.unwrap();
        assert!(bytes < 32 << 20, "one answer has {bytes} bytes");
    }

    let folder = Path::parse(folder).unwrap();
    let name = |it: &object_store::ObjectMeta| it.location.filename().unwrap().to_owned();
    let level = store.list_with_delimiter(Some(&folder)).await.unwrap();
    assert!(level.objects.iter().map(name).eq(names.clone()));
    assert_eq!(level.common_prefixes, [folder.clone().join("within")]);
    let all: Vec<_> = futures::TryStreamExt::try_collect(store.list(None)).await.unwrap();
    assert!(all.iter().map(name).eq(names.into_iter().chain(["last".to_owned()])));
}
