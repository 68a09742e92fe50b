module ordercast

go 1.19
