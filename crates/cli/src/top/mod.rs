//! `ordercast top`: polls one daemon, surveys the cluster and reads the keyboard.

mod view;

use std::collections::VecDeque;
use std::io::{self, IsTerminal};
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use ordercast_daemon::admin::{ClientStatus, Metrics, StatusReport, Topic};
use ratatui::DefaultTerminal;
use ratatui::crossterm::event::{self, KeyCode, KeyModifiers};

use crate::escape::escape_message;
use crate::latency::LatencyReport;
use crate::socket::{SocketArgs, compute_rate};

/// Length of the history graph, which exceeds the width of a terminal.
const HISTORY_LENGTH: usize = 1024;
/// A survey costs every daemon a query, and covers the last 5 to 10 s.
const SURVEY_INTERVAL: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct TopArgs {
    #[command(flatten)]
    daemon: SocketArgs,
    /// The time between updates
    #[arg(long, value_name = "DURATION", default_value = "1s", value_parser = humantime::parse_duration)]
    interval: Duration,
}

#[derive(Clone)]
struct Sample {
    time: Instant,
    report: Box<StatusReport>,
    metrics: Box<Metrics>,
    clients: Vec<ClientStatus>,
}

impl Sample {
    fn query_daemon(daemon: &SocketArgs) -> anyhow::Result<Self> {
        let (report, clients, metrics) = (daemon.query_status()?, daemon.query_clients()?, daemon.query_metrics()?);
        Ok(Self { time: Instant::now(), report, metrics, clients })
    }
}

/// Everything that the screen shows.
struct Dashboard {
    earlier: Sample,
    latest: Sample,
    /// Events delivered to this daemon's clients per second, newest first.
    event_rates: VecDeque<u64>,
    /// Why `latest` is out of date.
    query_error: Option<String>,
    /// The cluster's rate and latency.
    cluster_totals: String,
}

impl Dashboard {
    fn new(sample: Sample) -> Self {
        Self {
            earlier: sample.clone(),
            latest: sample,
            event_rates: VecDeque::new(),
            query_error: None,
            cluster_totals: "-".to_owned(),
        }
    }

    fn add_sample(&mut self, sample: Sample) {
        if sample.report.process_id != self.latest.report.process_id {
            *self = Self::new(sample);
            return;
        }
        self.earlier = std::mem::replace(&mut self.latest, sample);
        self.query_error = None;
        self.event_rates.push_front(self.compute_rate(|metrics| metrics.clients.delivered_count) as u64);
        self.event_rates.truncate(HISTORY_LENGTH);
    }

    fn get_elapsed(&self) -> Duration {
        self.latest.time - self.earlier.time
    }

    fn compute_rate(&self, get_count: fn(&Metrics) -> u64) -> f64 {
        compute_rate(get_count(&self.earlier.metrics), get_count(&self.latest.metrics), self.get_elapsed())
    }
}

pub fn run_top(args: TopArgs) -> anyhow::Result<()> {
    ensure!(io::stdout().is_terminal(), "standard output is not a terminal; use `ordercast status` in scripts");
    let dashboard = Dashboard::new(Sample::query_daemon(&args.daemon)?);
    let result = update_until_quit(&args, dashboard, &mut ratatui::try_init()?);
    ratatui::restore();
    result
}

/// A survey waits for unreachable daemons, so a thread runs it.
fn start_surveys(daemon: SocketArgs) -> Receiver<String> {
    let (sender, receiver) = mpsc::sync_channel(1);
    let query_totals = move || match daemon.query_survey(Topic::Activity { has_data_path: false }) {
        Ok(entries) => LatencyReport::new(entries).format_totals(),
        Err(error) => escape_message(&format!("unknown: {error:#}")).to_string(),
    };
    thread::spawn(move || {
        while sender.send(query_totals()).is_ok() {
            thread::sleep(SURVEY_INTERVAL);
        }
    });
    receiver
}

fn update_until_quit(args: &TopArgs, mut dashboard: Dashboard, terminal: &mut DefaultTerminal) -> anyhow::Result<()> {
    let mut query_time = Instant::now();
    let cluster_totals = start_surveys(args.daemon.clone());
    loop {
        if let Some(totals) = cluster_totals.try_iter().last() {
            dashboard.cluster_totals = totals;
        }
        terminal.draw(|frame| view::draw_dashboard(frame, &dashboard))?;
        if !event::poll(args.interval.saturating_sub(query_time.elapsed()))? {
            match Sample::query_daemon(&args.daemon) {
                Ok(sample) => dashboard.add_sample(sample),
                Err(error) => dashboard.query_error = Some(format!("{error:#}")),
            }
            query_time = Instant::now();
        } else if let Some(key) = event::read()?.as_key_press_event() {
            let is_interrupt = key.code == KeyCode::Char('c') && key.modifiers.contains(KeyModifiers::CONTROL);
            if is_interrupt || matches!(key.code, KeyCode::Char('q') | KeyCode::Esc) {
                return Ok(());
            }
        }
    }
}
