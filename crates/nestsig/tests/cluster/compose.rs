//! Runs the commands of `deploy/container/compose.yaml` without a container engine. Each service gets
//! a loopback address instead of its host name, and starts in the directory that it would mount.

use std::collections::HashMap;

use yaml_rust2::YamlLoader;

use crate::workspace::{Workspace, allocate_host};

#[tokio::test]
async fn services_of_the_compose_file_sign() {
    let documents =
        YamlLoader::load_from_str(include_str!("../../../../deploy/container/compose.yaml"))
            .unwrap();
    let services = &documents[0]["services"];
    let names = services.as_hash().unwrap().keys().map(|name| name.as_str().unwrap());
    let node_names = names.filter(|name| services[*name]["profiles"].is_badvalue());
    let hosts: HashMap<_, _> = node_names.map(|name| (name, allocate_host())).collect();
    let replace_hosts = |text: &str, separator: &str| {
        let parts = text.split(separator).map(|part| hosts.get(part).map_or(part, String::as_str));
        Vec::from_iter(parts).join(separator)
    };
    // Cargo builds only this package's binary for its tests. It has the same two commands.
    let get_command = |name: &str| {
        services[name]["command"].as_str().unwrap().replace("nestsig-signer", "nestsig")
    };
    let get_directory = |name: &str| {
        let volume = services[name]["volumes"][0].as_str().unwrap();
        let records_freeze = ["signer --config", "group --config", "witness --config"]
            .iter()
            .any(|role| get_command(name).contains(role));
        assert!(
            !(records_freeze && volume.ends_with(":ro")),
            "{name} cannot record a freeze or cordon"
        );
        replace_hosts(volume.split_once(':').unwrap().0, "/")
    };

    let workspace = Workspace::new();
    std::fs::write(
        workspace.join("custody.toml"),
        include_str!("../../../../topologies/custody.toml"),
    )
    .unwrap();
    let setup =
        Vec::from_iter(get_command("setup").split(' ').map(|word| replace_hosts(word, ",")));
    workspace.run_script(".", &setup.join(" ")).unwrap();
    for name in hosts.keys() {
        workspace
            .run_script(&get_directory(name), &format!("{} > node.log 2>&1 &", get_command(name)))
            .unwrap();
    }
    let has_signed =
        || async { workspace.run_script(&get_directory("client"), &get_command("client")).is_ok() };
    nestsig_harness::wait_until("the client signs", has_signed).await.unwrap();
}
