//! Times each feature through each client interface, at two sizes. See "Interfaces" in `docs/internals/benchmark.md`.

mod command_line;
mod library;
mod meter;
mod population;
mod scale;

use std::path::PathBuf;
use std::process::{Command, ExitCode, Stdio};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use ordercast::{Service, Transport};

use crate::meter::{LEAF_INDEX, Meter, OTHER_LEAF_INDEX};

const MIB: usize = 1 << 20;
const TIMEOUT: Option<Duration> = Some(Duration::from_secs(30));
/// The group of every measurement that needs only one.
const GROUP: &str = "measure";
const CLIENTS_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients");

#[derive(Parser)]
struct Args {
    /// The `ordercast` binary
    #[arg(long, default_value = "target/release/ordercast")]
    executable: PathBuf,
    /// An interpreter that can import `ordercast`
    #[arg(long, default_value = "python3")]
    python: PathBuf,
    /// Use reconnecting connections with the option `resume` in C, Go, Java and TypeScript
    #[arg(long)]
    resume: bool,
    /// Run only the measurements whose name contains one of these
    filters: Vec<String>,
    /// Run as a process of clients that another process controls
    #[arg(long, hide = true)]
    population: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Interface {
    RustShm,
    RustSocket,
    TokioShm,
    TokioSocket,
    Python,
    Asyncio,
    CShm,
    CSocket,
    Go,
    Java,
    Typescript,
    CommandLine,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Operation {
    /// Sends a message and receives it, `count` times in sequence.
    RoundTrip,
    /// Sends `count` messages and flushes, while a member on another daemon reads them.
    Send,
    /// Receives `count` messages that are already ordered.
    Receive,
    /// Joins `count` groups and receives the views.
    Join,
}

#[derive(Clone, Copy)]
struct Task {
    operation: Operation,
    service: Service,
    payload_bytes: usize,
    count: usize,
}

fn get_name(value: impl ValueEnum) -> String {
    value.to_possible_value().expect("no variant is skipped").get_name().to_owned()
}

/// Each task also runs with a quarter of its `count`.
fn list_tasks() -> Vec<Task> {
    let (agreed, safe) = (Service::Agreed, Service::Safe);
    let tasks = [
        (Operation::RoundTrip, agreed, 1, 1000),
        (Operation::RoundTrip, safe, 1, 1000),
        (Operation::RoundTrip, agreed, MIB, 40),
        (Operation::RoundTrip, safe, MIB, 40),
        (Operation::Send, agreed, 1, 400_000),
        (Operation::Send, safe, 1, 400_000),
        (Operation::Send, agreed, MIB, 100),
        (Operation::Send, safe, MIB, 100),
        (Operation::Receive, agreed, 1, 400_000),
        (Operation::Receive, agreed, MIB, 60),
        (Operation::Join, agreed, 0, 10_000),
    ];
    tasks.map(|(operation, service, payload_bytes, count)| Task { operation, service, payload_bytes, count }).into()
}

impl Args {
    fn is_selected(&self, name: &str) -> bool {
        self.filters.is_empty() || self.filters.iter().any(|filter| name.contains(filter))
    }
}

/// Builds a library's program with the arguments of `measure_client.py`, and returns a command that runs it.
fn build_measurement(language: &str) -> Result<Command> {
    let script_path = format!("{CLIENTS_DIRECTORY}/{language}/check");
    let output = Command::new(&script_path).arg("build_measurement").stderr(Stdio::inherit()).output();
    let output = output.with_context(|| format!("cannot run {script_path}"))?;
    ensure!(output.status.success(), "{script_path} ended with {}", output.status);
    let command_line = str::from_utf8(&output.stdout)?.lines().last().unwrap_or_default();
    let mut command = Command::new("bash");
    command.args(["-c", &format!("exec {command_line} \"$@\""), language]);
    Ok(command)
}

fn time_program(args: &Args, meter: &Meter, interface: Interface, task: Task) -> Result<Duration> {
    let mut command = match interface {
        Interface::Python | Interface::Asyncio => {
            let mut command = Command::new(&args.python);
            command.arg(format!("{CLIENTS_DIRECTORY}/python/examples/measure_client.py"));
            command
        }
        Interface::CShm | Interface::CSocket => build_measurement("c")?,
        _ => build_measurement(&get_name(interface))?,
    };
    let output = command
        .arg(meter.cluster.get_socket_path(meter.indices[LEAF_INDEX]))
        .args([get_name(interface), get_name(task.operation), format!("{:?}", task.service).to_uppercase()])
        .args([task.payload_bytes.to_string(), task.count.to_string()])
        .args((args.resume && !matches!(interface, Interface::Python | Interface::Asyncio)).then_some("resume"))
        .stderr(Stdio::inherit())
        .output()
        .with_context(|| format!("cannot run {:?}", command.get_program()))?;
    ensure!(output.status.success(), "{command:?} ended with {}", output.status);
    Ok(Duration::from_secs_f64(str::from_utf8(&output.stdout)?.trim().parse()?))
}

fn time_task(args: &Args, meter: &Meter, interface: Interface, task: Task) -> Result<Duration> {
    let mut reader = None;
    if task.operation == Operation::Send {
        let mut member = meter.connect_member(OTHER_LEAF_INDEX, GROUP)?;
        reader = Some(thread::spawn(move || library::receive_messages(&mut member, task.count)));
    }
    let socket_path = meter.cluster.get_socket_path(meter.indices[LEAF_INDEX]);
    let duration = match interface {
        Interface::RustShm => library::time_task(&socket_path, Transport::SharedMemory, false, task),
        Interface::RustSocket => library::time_task(&socket_path, Transport::Socket, false, task),
        Interface::TokioShm => library::time_task(&socket_path, Transport::SharedMemory, true, task),
        Interface::TokioSocket => library::time_task(&socket_path, Transport::Socket, true, task),
        Interface::CommandLine => command_line::time_task(&args.executable, &socket_path, task),
        _ => time_program(args, meter, interface, task),
    }?;
    reader.map_or(Ok(()), |reader| reader.join().expect("a panic aborts"))?;
    Ok(duration)
}

fn measure_interface(args: &Args, interface: Interface) -> Result<()> {
    let format_name = |Task { operation, service, payload_bytes, .. }: Task| match operation {
        Operation::Join => format!("{} join", get_name(interface)),
        _ => format!("{} {} {service:?} {payload_bytes} B", get_name(interface), get_name(operation)),
    };
    let tasks: Vec<_> = list_tasks().into_iter().filter(|&task| args.is_selected(&format_name(task))).collect();
    if tasks.is_empty() {
        return Ok(());
    }
    let mut meter = Meter::start(&args.executable)?;
    for task in tasks {
        for count in [task.count / 4, task.count] {
            let task = Task { count, ..task };
            meter.measure(&format_name(task), count, |meter| time_task(args, meter, interface, task))?;
        }
    }
    meter.check_cluster()
}

fn main() -> Result<ExitCode> {
    let args = Args::parse();
    if args.population {
        return population::run_population().map(|()| ExitCode::SUCCESS);
    }
    meter::print_header();
    let interfaces = Interface::value_variants().iter().map(|&interface| measure_interface(&args, interface));
    let scenarios = scale::list_scenarios().into_iter().filter(|scenario| args.is_selected(&scenario.get_name()));
    let results = interfaces.chain(scenarios.map(|scenario| scenario.measure(&args.executable)));
    let failure_count = results.filter_map(Result::err).map(|error| println!("failed: {error:#}")).count();
    Ok(if failure_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
