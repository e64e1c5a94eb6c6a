# Plots the latency timeline that failure_timeline.sh records:
#   gnuplot -c bench/plot_timeline.gnuplot timeline.tsv plot.png KILL_SECONDS START_SECONDS HEALED_SECONDS
set terminal pngcairo size 900,380 font ",11"
set output ARG2
set xlabel "seconds"
set ylabel "latency of a publish, ms"
set yrange [0:*]
set grid ytics
set key top right
set object rectangle from ARG3 + 0, graph 0 to ARG4 + 0, graph 1 behind fillstyle solid noborder fillcolor "#fbe3e0"
set object rectangle from ARG4 + 0, graph 0 to ARG5 + 0, graph 1 behind fillstyle solid noborder fillcolor "#fdf4d5"
set label "server down" at (ARG3 + ARG4) / 2.0, graph 0.95 center
set label "repair" at (ARG4 + ARG5) / 2.0, graph 0.95 center
set offsets 0, 0, graph 0.15, 0
plot for [series = 1:3] ARG1 using ($1 + 0.5):(column(5 - series)) with lines linewidth 2 \
    title word("maximum p99 median", series)
