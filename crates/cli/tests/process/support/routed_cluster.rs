//! Three hosts behind one router, in network namespaces that have no route to any other network.
//!
//! Host `N` is `hN` at `10.0.N.2`, behind the router's interface `rN`. The hosts resolve names from one file only.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use ordercast::{Connection, Event, Service};
use tempfile::TempDir;

use super::{EXECUTABLE, Outcome, Process, TIMEOUT, build_command, run_command};

const SETUP_SCRIPT: &str = r#"
    mount -t tmpfs none /run
    mount --bind hosts /etc/hosts
    echo 'hosts: files' > nsswitch.conf
    mount --bind nsswitch.conf /etc/nsswitch.conf
    echo 1 > /proc/sys/net/ipv4/ip_forward
    for host in 1 2 3; do
        ip netns add h$host
        ip link add r$host up type veth peer name eth0 netns h$host
        ip address add 10.0.$host.1/24 dev r$host
        ip -n h$host link set lo up
        # The kernel then segments before the link, so that the MTU applies to each datagram.
        ip -n h$host link set eth0 gso_max_segs 1 up
        ip -n h$host address add 10.0.$host.2/24 dev eth0
        ip -n h$host route add 10.0.0.0/16 via 10.0.$host.1
    done
    echo ready
    exec sleep 600"#;

pub struct RoutedCluster {
    pub daemons: [Option<Process>; 3],
    /// Holds the namespaces.
    router: Process,
    directory: TempDir,
}

impl RoutedCluster {
    /// Starts no daemon. Returns `None` if this user cannot create the namespaces.
    pub fn create(settings: &str) -> Option<Self> {
        let build_unshare = |script| {
            let mut command = Command::new("unshare");
            command.args(["--map-root-user", "--net", "--mount", "sh", "-ec", script]);
            command
        };
        let probe_script = "ip link add r0 type veth peer name r1 && echo 1 > /proc/sys/net/ipv4/ip_forward";
        if !build_unshare(probe_script).output().is_ok_and(|output| output.status.success()) {
            eprintln!("skipped a test that needs user namespaces, veth and iproute2");
            return None;
        }
        let directory = TempDir::new().unwrap();
        ordercast_daemon::create_key_file(&directory.path().join("cluster.key")).unwrap();
        let text = format!("key_file = 'cluster.key'\nhosts = ['h1', 'h2', 'h3']\n{settings}");
        fs::write(directory.path().join("ordercast.toml"), text).unwrap();
        fs::write(directory.path().join("hosts"), "10.0.1.2 h1\n10.0.2.2 h2\n10.0.3.2 h3\n").unwrap();
        let router = Process::start(build_unshare(SETUP_SCRIPT).current_dir(&directory));
        router.wait_for_lines(1);
        Some(Self { daemons: Default::default(), router, directory })
    }

    /// Returns a formed cluster.
    pub fn start(settings: &str) -> Option<Self> {
        let mut cluster = Self::create(settings)?;
        (1..=3).for_each(|host| cluster.start_daemon(host));
        cluster.wait_for_daemons(&[1, 2, 3]);
        Some(cluster)
    }

    fn build_router_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new("nsenter");
        command.args(["--user", "--net", "--mount", "--preserve-credentials", "--target"]);
        command.arg(self.router.child.id().to_string()).args(arguments);
        command
    }

    /// Runs a shell script on the router.
    pub fn run_script(&self, script: &str) -> String {
        run_command(&mut self.build_router_command(&["sh", "-ec", script]), b"").expect_success()
    }

    /// Replaces all DNS records, in the format of `/etc/hosts`.
    pub fn publish_records(&self, text: &str) {
        fs::write(self.directory.path().join("hosts"), text).unwrap();
    }

    /// Makes each lookup of a name without a record take 30 s. Returns whether that is possible on this machine.
    pub fn delay_lookups(&self) -> bool {
        if !fs::exists("/etc/resolv.conf").unwrap() {
            return false;
        }
        self.run_script(
            "ip route add blackhole 10.0.9.9
            printf 'nameserver 10.0.9.9\\noptions timeout:30 attempts:1\\n' > /run/resolv.conf
            echo 'hosts: files dns' > /run/nsswitch.conf
            mount --bind /run/resolv.conf /etc/resolv.conf
            mount --bind /run/nsswitch.conf /etc/nsswitch.conf",
        );
        true
    }

    /// Adds top-level keys to the file of all hosts.
    pub fn append_settings(&self, settings: &str) {
        let path = self.directory.path().join("ordercast.toml");
        fs::write(&path, format!("{}\n{settings}", fs::read_to_string(&path).unwrap())).unwrap();
    }

    /// Renames `hosts` to `previous_hosts` in the file of all hosts, and adds `hosts` with `addresses`.
    pub fn replace_hosts(&self, addresses: &[&str]) {
        let path = self.directory.path().join("ordercast.toml");
        let replacement = format!("\nhosts = {addresses:?}\nprevious_hosts =");
        fs::write(&path, fs::read_to_string(&path).unwrap().replace("\nhosts =", &replacement)).unwrap();
    }

    /// Gives `host` the address `10.0.HOST.LAST_OCTET`, without a change of its DNS record.
    pub fn change_address(&self, host: usize, last_octet: u8) {
        self.run_script(&format!(
            "ip -n h{host} address flush dev eth0
            ip -n h{host} address add 10.0.{host}.{last_octet}/24 dev eth0
            ip -n h{host} route add 10.0.0.0/16 via 10.0.{host}.1"
        ));
    }

    /// Gives each host the further address `fd00:HOST::2`. Returns `None` if the kernel has no IPv6.
    pub fn add_ipv6_addresses(&self) -> Option<()> {
        if !fs::exists("/proc/sys/net/ipv6").unwrap() {
            eprintln!("skipped a test that needs IPv6");
            return None;
        }
        self.run_script(
            "echo 1 > /proc/sys/net/ipv6/conf/all/forwarding
            for host in 1 2 3; do
                ip address add fe80::1/64 dev r$host nodad
                ip address add fd00:$host::1/64 dev r$host nodad
                ip -n h$host address add fd00:$host::2/64 dev eth0 nodad
                ip -n h$host route add fd00::/16 via fd00:$host::1
            done",
        );
        Some(())
    }

    pub fn get_socket_path(&self, host: usize) -> PathBuf {
        self.directory.path().join(format!("h{host}.sock"))
    }

    /// Kills the host's daemon, if it has one, and starts another.
    pub fn start_daemon(&mut self, host: usize) {
        self.daemons[host - 1] = None;
        let mut command = self.build_router_command(&["ip", "netns", "exec", &format!("h{host}"), EXECUTABLE]);
        // The resolver otherwise reads only a name's first line of `/etc/hosts`.
        command.env("RESOLV_MULTI", "on");
        command.args(["daemon", "--config"]).arg(self.directory.path().join("ordercast.toml"));
        self.daemons[host - 1] = Some(Process::start(command.arg("--socket").arg(self.get_socket_path(host))));
    }

    pub fn run_command(&self, host: usize, arguments: &[&str]) -> Outcome {
        run_command(build_command(arguments).arg("--socket").arg(self.get_socket_path(host)), b"")
    }

    #[track_caller]
    pub fn wait_for_daemons(&self, hosts: &[usize]) {
        let arguments = ["wait", "--timeout", "50s", "--daemons", &hosts.len().to_string()];
        for &host in hosts {
            self.run_command(host, &arguments).expect_success();
        }
    }

    /// Sends a message that needs several full datagrams.
    #[track_caller]
    pub fn assert_delivery(&self, source: usize, destination: usize) {
        let [mut sender, mut receiver] =
            [source, destination].map(|host| Connection::connect(self.get_socket_path(host)).unwrap());
        receiver.join("g").unwrap();
        receiver.receive(Some(TIMEOUT)).unwrap();
        sender.send(Service::Agreed, &["g"], &[7; 4000]).unwrap();
        while !matches!(receiver.receive(Some(TIMEOUT)).unwrap(), Event::Message(_)) {}
    }
}
