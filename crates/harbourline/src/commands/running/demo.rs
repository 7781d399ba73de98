//! `harbourline demo`: a small consortium with some traffic, and a console that shows who holds what.

mod coupon;
mod evidence;
mod forward;
mod powers;
mod report;
mod ring;
mod server;
mod story;
mod traffic;

use std::process::ExitCode;
use std::sync::Arc;

use cluster::{Cluster, Supervisor};

use self::powers::Powers;
use self::server::Server;
use crate::cluster_dir::ClusterDir;
use crate::failure::Failure;
use crate::output::Output;
use crate::process::{block_on, this_binary};

#[derive(clap::Args)]
#[command(
    after_help = "Each demo starts afresh. It deletes an earlier demo's cluster in DIR, and nothing else."
)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterDir,
    /// The console's port on 127.0.0.1 [default: any that is free]
    #[arg(long)]
    port: Option<u16>,
}

pub fn run(arguments: Arguments, output: Output) -> Result<ExitCode, Failure> {
    block_on(async {
        // From here on Ctrl-C is an orderly stop, even while the nodes are starting.
        let told_to_stop = cluster::stop_signal()?;
        let (binary, dir) = (this_binary()?, &arguments.cluster.dir);
        let cluster = cluster::init_disposable(&story::consortium()?, dir)?;
        let powers = Arc::new(Powers::new(Supervisor::new(&binary, cluster.clone())));
        let console = Server::start(arguments.port.unwrap_or(0), powers.clone())?;
        if output == Output::Text {
            output.print_or_end(report::welcome(&console.address), serde_json::Value::Null)?;
        }

        let show_and_stay = async {
            powers.nodes.start_all().await?;
            story::grant_mandates(&cluster).await?;
            let ring = ring::settle(&cluster).await?;
            let settled = story::settle(&cluster).await?;
            let coupon = coupon::pay(&cluster).await?;
            evidence::wait_until_all_have_read(&cluster, settled.update.offset).await?;
            let of_ring = ring.payments.iter().map(|it| evidence::gather(&cluster, &it.key));
            let ring = (&ring, &of_ring.collect::<Result<Vec<_>, _>>()?[..]);
            let evidence = evidence::gather(&cluster, &settled.trade.key)?;
            let text = report::text(
                &cluster,
                (&settled, &coupon),
                &evidence,
                ring,
                &binary,
                dir,
                &console.address,
            );
            powers.first_trade.get_or_init(|| settled.trade.key.clone());
            console.open();
            output.print_or_end(text, report::json(&console.address, &settled, &evidence, ring))?;
            Ok(powers.traffic.run(&cluster).await?)
        };
        let ended: Result<(), Failure> = tokio::select! {
            failed = show_and_stay => failed,
            () = told_to_stop => Ok(()),
        };

        console.close();
        powers.nodes.stop_all().await;
        // The user may have killed a node, and brought it back with `up`.
        if Cluster::load(dir).is_ok_and(|current| current == cluster) {
            cluster::down(&cluster).await?;
        }
        ended?;
        if output == Output::Text {
            eprintln!("\nStopped. The nodes' data stays in {} until the next demo.", dir.display());
        }
        Ok(ExitCode::SUCCESS)
    })
}
